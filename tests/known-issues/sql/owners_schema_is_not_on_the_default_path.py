#!/usr/bin/python3
"""The default search path is shown as `"$user", public`, but for the owner it has only `public`.

Cause: services/backend/src/session.rs. To follow PostgreSQL was tried, and undone. Owners are called t1, t2 and so on, so a customer's schema of that name hid
the tables of `public` after an upgrade or an import, and a restored copy, whose owner has another name, lost its schema.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _cases import compare

compare(r"""
-- case: owners_schema
RESET search_path;
CREATE SCHEMA AUTHORIZATION CURRENT_USER;
SELECT current_setting('search_path'), current_schema() = current_user;
DO $$ BEGIN EXECUTE format('DROP SCHEMA %I', current_user); END $$;

-- case: control_public
RESET search_path;
SELECT current_schema();
""")
