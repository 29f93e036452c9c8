#!/usr/bin/python3
"""A node that was down while a move ended under e1f23b6 is refused at the upgrade, though no database is half moved any more.

Promise (docs/formats.md): a later build takes over the disks of an earlier one.

`missed_the_end_of_a_move.tar.xz` is the disk of node 2 of three, all of e1f23b6. It was killed while a table of 12,000 rows was being
merged from two partitions into one, and the other two nodes finished that.

Cause (`prepare_upgrade` in crates/node/src/disk/data_dir.rs): a node judges by its own disk, before it has heard from any other.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

SECRET, START_SECONDS_MAX = "0123456789abcdef" * 4, 30

with tempfile.TemporaryDirectory(prefix="bug-") as scratch:
    disk, secret, address = Path(scratch) / "disk", Path(scratch) / "secret", f"127.0.0.1:{PORT}"
    shutil.unpack_archive(Path(__file__).with_name("missed_the_end_of_a_move.tar.xz"), disk)
    secret.write_text(SECRET)
    secret.chmod(0o600)
    secret.with_suffix(".next").write_text(os.urandom(32).hex())  # since that one is easy to guess
    words = [BINARY, "node", "--all-stopped", "--name", "2", "--data-dir", disk, "--secret-file", secret, "--cores", "1", "--listen", address, "--advertise", address, "--join", address]
    try:
        said = subprocess.run(words, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=START_SECONDS_MAX).stderr
    except subprocess.TimeoutExpired:
        verdict(False, "the node went on running")
    assert "had begun to move this database's rows" in said, said
    verdict(True, "the node does not start, and asks for the earlier build or an empty disk")
