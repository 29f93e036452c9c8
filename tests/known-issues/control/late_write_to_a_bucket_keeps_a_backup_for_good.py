#!/usr/bin/python3
"""A backup outlasts `--keep` for good, if the bucket carries out a restore's write after that restore has ended.

Promise (docs/backups.md): `--keep` says how many backups of each database are kept.

The bucket hangs up on the first write of a `restoring-` file, and carries it out once the restore is over.

Cause: the write is repeated, and the file is removed when the restore ends. The late one puts it back. Nothing tells that file
from the hold of a restore that is under way, which may be another cluster's.
"""
import http.server, re, sys, threading
from pathlib import Path
from urllib.parse import parse_qs, unquote, urlparse

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

DATE = "2027-01-01T00:00:00Z"
files, late = {}, {}


class Bucket(http.server.BaseHTTPRequestHandler):
    def key(self):
        return unquote(urlparse(self.path).path).removeprefix("/bucket/")

    def body(self):
        return self.rfile.read(int(self.headers["Content-Length"]))

    def answer(self, status, body=b""):
        self.send_response(status)
        for name, value in ("Content-Length", len(body)), ("ETag", '"0"'), ("Last-Modified", self.date_time_string()):
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def do_PUT(self):
        if "restoring-" in self.key() and not late:
            late[self.key()] = self.body()
        else:
            files[self.key()] = self.body()
            self.answer(200)

    def do_POST(self):
        keys = re.findall("<Key>(.*?)</Key>", self.body().decode())
        for key in keys:
            files.pop(key, None)
        self.answer(200, f"<DeleteResult>{''.join(f'<Deleted><Key>{key}</Key></Deleted>' for key in keys)}</DeleteResult>".encode())

    def do_GET(self):
        query = parse_qs(urlparse(self.path).query)
        if "list-type" not in query:
            body = files.get(self.key())
            return self.answer(404) if body is None else self.answer(200, body)
        prefix, entries = query["prefix"][0], {}
        for key, body in sorted(files.items()):
            name, slash, _ = key.removeprefix(prefix).partition("/")
            if key.startswith(prefix) and slash and "delimiter" in query:
                entries[name] = f"<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>"
            elif key.startswith(prefix):
                entries[key] = f"<Contents><Key>{key}</Key><Size>{len(body)}</Size><LastModified>{DATE}</LastModified></Contents>"
        self.answer(200, f"<ListBucketResult>{''.join(sorted(entries.values()))}</ListBucketResult>".encode())

    def log_message(self, *_):
        pass


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Bucket)
threading.Thread(target=server.serve_forever, daemon=True).start()
os.environ.update(AWS_ENDPOINT=f"http://127.0.0.1:{server.server_port}", AWS_ALLOW_HTTP="true", AWS_REGION="local", NO_PROXY="127.0.0.1")
os.environ.update(AWS_ACCESS_KEY_ID="any", AWS_SECRET_ACCESS_KEY="any")

with Cluster() as c:
    sql(c.create("shop"), "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    c("fleet", "backups", "--to", "s3://bucket/backups", "--every", "never", "--keep", 1)
    first = c("db", "backup", "shop")
    c("db", "restore", "copy", "--from", "shop")
    assert late and not any("restoring-" in key for key in files), "the restore took no hold, or left its own"
    files.update(late)
    for _ in range(2):
        c("db", "backup", "shop", "--force")
    stays = first in c("db", "backups", "shop")
    verdict(stays, f"with --keep 1 and after two later backups, the one that was restored {'is still there' if stays else 'has gone'}")
