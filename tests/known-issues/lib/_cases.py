"""Runs cases of SQL on PostgreSQL and on Rookery. `-- case: NAME` begins one, and a statement ends with a line that ends in `;`."""
import re, subprocess, sys
from pathlib import Path

from cluster import *


def cases(text):
    """Gives (name, [(statement, data)])."""
    for name, body in re.findall(r"^-- case: (\S+)(.*?)(?=^-- case: |\Z)", text, re.M | re.S):
        steps, lines, pending = [], iter(body.split("\n")[1:]), []
        for line in lines:
            if pending or (line.strip() and not line.startswith("--")):
                pending.append(line)
            if pending and (line.endswith(";") or line == "\\dump"):
                statement, pending = "\n".join(pending), []
                copies = re.match(r"copy\b.*\bfrom stdin", statement, re.I | re.S)
                steps.append((statement, "".join(row + "\n" for row in iter(lines.__next__, "\\.")) if copies else ""))
        yield name, steps


def is_ordered(statement):
    while (flat := re.sub(r"\([^()]*\)", "", statement)) != statement:
        statement = flat
    return bool(re.search(r"\border\s+by\b", statement, re.I))


def outcome(connection, statement, data=""):
    """("error", SQLSTATE, message), or ("ok", tag and types, rows)."""
    link, status = connection.pgconn, psycopg.pq.ExecStatus
    try:
        result, rows = link.exec_(statement.encode()), []
        if result.status == status.COPY_IN:
            link.nonblocking = 0
            link.put_copy_data(data.encode()), link.put_copy_end()
        while result.status == status.COPY_OUT and (row := link.get_copy_data(0))[0] > 0:
            rows.append((bytes(row[1]).decode(errors="replace"),))
        if result.status in (status.COPY_IN, status.COPY_OUT):
            result = link.get_result()
            link.get_result()
    except psycopg.OperationalError as error:
        return "error", "lost", str(error)
    if result.status == status.FATAL_ERROR:
        return "error", (result.error_field(ord("C")) or b"lost").decode(), (result.error_field(ord("M")) or b"").decode(errors="replace")
    columns = range(result.nfields)
    text = lambda value: None if value is None else bytes(value).decode(errors="replace")
    rows += [tuple(text(result.get_value(row, column)) for column in columns) for row in range(result.ntuples)]
    types = [oid if (oid := result.ftype(column)) < 16384 else "own" for column in columns]
    return "ok", ((result.command_status or b"").decode(), types), rows if is_ordered(statement) else sorted(rows, key=repr)


def dump_and_restore(url):
    dump = subprocess.run(["pg_dump", "--no-owner", "--no-privileges", "--schema", "s", url], capture_output=True)
    if not dump.returncode:
        sql(url, "DROP SCHEMA s CASCADE")
        dump = subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-v", "VERBOSITY=verbose", url], input=dump.stdout, capture_output=True)
    said = dump.stderr.decode(errors="replace")
    return ("error", "0A000" if "0A000" in said else "dump", said.split("\n")[0]) if dump.returncode else ("ok", ("restored", []), [])


def run(url, steps):
    with connect(url) as connection:
        connection.execute("DROP SCHEMA IF EXISTS s, s2 CASCADE; CREATE SCHEMA s; SET search_path = s; SET TimeZone = 'UTC'; SET statement_timeout = '30s'")
        outcomes = [dump_and_restore(url) if statement == "\\dump" else outcome(connection, statement, data) for statement, data in steps]
        outcome(connection, "ROLLBACK")
        return outcomes


def agree(theirs, ours):
    return theirs[:2] == ours[:2] if theirs[0] == "error" else theirs == ours


def differences(steps, expected, got):
    found = [(statement, theirs, ours) for (statement, _), theirs, ours in zip(steps, expected, got) if not agree(theirs, ours)]
    return [] if found and found[0][2][:2] == ("error", "0A000") and not os.environ.get("STRICT") else found


def show(seen, other):
    if seen[0] == "error":
        return f"ERROR {seen[1]}: {seen[2]}"[:300]
    return (str(seen[2]) if seen[2] != other[2] and (seen[2] or other[0] == "ok") else f"{seen[1][0]}, types {seen[1][1]}")[:300]


def compare(text, peer=postgres):
    """Gives the verdict, on a whole database and a split one. A case that Rookery refuses with 0A000 passes."""
    differing = []
    with peer() as reference, Cluster() as cluster:
        urls = [cluster.create("whole"), cluster.create("split")]
        cluster.split("split", 3)
        for name, steps in cases(text):
            expected = run(reference, steps)
            found = next(filter(None, (differences(steps, expected, run(url, steps)) for url in urls)), [])
            assert not (found and name.startswith("control")), found
            differing += [name] * bool(found)
            for statement, theirs, ours in found[:2]:
                print(f"{name}\n  {' '.join(statement.split())[:300]}\n    PostgreSQL: {show(theirs, ours)}\n    Rookery:    {show(ours, theirs)}", flush=True)
    verdict(bool(differing), f"these differ from PostgreSQL: {differing}")
