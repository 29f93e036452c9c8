#!/usr/bin/python3
"""Until `fleet upgrade` from format 8 or earlier, a rewind brings a role's former password back.

Cause: a leader of the earlier release has no call by which a new state takes logins over (backup/src/heritage.rs).
"""
from _archive import *

with Cluster.sample(7) as c:
    directory_place(c, "--every", "1d")
    url = c.create("rewound", tps=1, size="10MB")
    sql(url, "CREATE USER ann PASSWORD 'old'"), c("db", "backup", "rewound"), time.sleep(2)
    before = moment()
    time.sleep(2), sql(url, "ALTER ROLE ann PASSWORD 'new'"), c("db", "rewind", "rewound", "--to", before)
    answer = attempt(make_conninfo(url, user="ann", password="old"), "SELECT 1")
verdict(answer == [(1,)], f"the former password gives {answer}")
