"""Opens every node of pgAdmin's tree, and each tab of each, as its page would. Then it uses the query tool."""

import json
import os
import sys
import sysconfig
import tempfile
import time
from pathlib import Path
from urllib.parse import urlsplit

url = urlsplit(os.environ["DATABASE_URL"])
home = tempfile.TemporaryDirectory()
settings = Path(home.name, "settings.py")
settings.write_text(
    f"DATA_DIR = {home.name!r}\nSERVER_MODE = False\nUPGRADE_CHECK_ENABLED = False\n"
    "MASTER_PASSWORD_REQUIRED = USE_OS_SECRET_STORAGE = False\n"
)
os.environ["CONFIG_DISTRO_FILE_PATH"] = str(settings)
sys.path.insert(0, f"{sysconfig.get_path('purelib')}/pgadmin4")
from pgAdmin4 import app  # noqa: E402

app.PGADMIN_INT_KEY = ""
app.logger.disabled = True
app.config["WTF_CSRF_ENABLED"] = False
page, failures, seen = app.test_client(), [], []
TABS = ["obj", "sql", "stats", "dependency", "dependent"]
# These are the server's, and hold other things on each.
SERVER_WIDE = {"coll-role", "coll-tablespace", "coll-catalog", "coll-cast", "coll-language", "coll-extension"}


def call(method, path, body=None):
    reply = page.open(path, method=method, json=body)
    # pgAdmin has no such tab for some kinds of node, and PostgreSQL too keeps a few from all but a superuser.
    is_excused = reply.status_code == 404 or "Unimplemented method" in reply.text or "permission denied" in reply.text
    if reply.status_code >= 400 and not is_excused:
        failures.append(f"{path}: {reply.status_code} {reply.text[:300]}")
    return reply.get_json(silent=True) or {}


def visit(node, ids, trail, is_compared=True):
    kind = node["_type"].removeprefix("coll-")
    is_collection = node["_type"] != kind
    if kind == "database" and not is_collection:
        if node["label"] != url.path[1:]:
            return
        call("POST", f"/browser/database/connect/{ids}/{node['_id']}")
    else:
        trail += f"/{node['label']}"
    is_compared &= node["_type"] not in SERVER_WIDE
    if is_compared:
        seen.append(trail)
    if is_collection:
        call("GET", f"/browser/{kind}/obj/{ids}/")
        call("GET", f"/browser/{kind}/stats/{ids}/")
        children = call("GET", f"/browser/{kind}/nodes/{ids}/").get("data") or []
    else:
        ids += f"/{node['_id']}"
        for tab in TABS:
            call("GET", f"/browser/{kind}/{tab}/{ids}")
        children = node.get("inode") and call("GET", f"/browser/{kind}/children/{ids}").get("data") or []
    for child in children if is_compared else children[:2]:
        visit(child, ids, trail, is_compared)


def run_query(tool, sql, **options):
    call("POST", f"/sqleditor/query_tool/start/{tool}", {"sql": sql, **options})
    while (answer := call("GET", f"/sqleditor/poll/{tool}").get("data") or {}).get("status") == "Busy":
        time.sleep(0.05)
    return answer.get("result")


page.get("/browser/")
server = {"name": "shop", "host": url.hostname, "port": url.port, "db": url.path[1:], "username": url.username}
node = call("POST", "/browser/server/obj/1/", {**server, "role": None, "connection_params": []})["node"]
ids = f"1/{node['_id']}"
database = call("POST", f"/browser/server/connect/{ids}", {"password": url.password})["data"]["did"]
for child in call("GET", f"/browser/server/children/{ids}")["data"]:
    visit(child, ids, "")

charts = "session_stats,tps_stats,ti_stats,to_stats,bio_stats"
for scope in [node["_id"], f"{node['_id']}/{database}"]:
    call("GET", f"/dashboard/dashboard_stats/{scope}?chart_names={charts}")
    for panel in ["activity", "locks", "prepared"]:
        call("GET", f"/dashboard/{panel}/{scope}")
call("GET", f"/dashboard/config/{node['_id']}")

call("POST", f"/sqleditor/initialize/sqleditor/7/{ids}/{database}", {"dbname": server["db"]})
seen.append(json.dumps(run_query(7, "SELECT id, email, balance FROM customer ORDER BY id")))
explain = {"format": "json", "analyze": True, "verbose": False, "costs": False, "buffers": False, "timing": True}
plan = run_query(7, "SELECT * FROM customer", explain_plan=explain)
seen.append(f"rows in the plan: {json.loads(plan[0][0])[0]['Plan']['Actual Rows']}")

Path(os.environ["ANSWERS"]).write_text("".join(f"{line}\n" for line in seen))
print(len(seen), "nodes", *failures, sep="\n")
sys.exit(bool(failures) or not any(line.endswith("/product/Triggers/stamped") for line in seen))
