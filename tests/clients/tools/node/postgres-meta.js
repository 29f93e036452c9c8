// Supabase's postgres-meta lists every kind of object, and changes a table.
import assert from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { PostgresMeta } from '@supabase/postgres-meta';

const meta = new PostgresMeta({ connectionString: process.env.DATABASE_URL });
const failures = [];
async function given(call) {
  const { data, error } = await call;
  // On PostgreSQL 15 too, these need a superuser and a later version.
  if (error && !/table pg_authid|"MAINTAIN"/.test(error.message)) failures.push(error.message);
  return data ?? [];
}

const table = await given(meta.tables.create({ name: 'coupon', comment: 'money off' }));
await given(meta.columns.create({ table_id: table.id, name: 'id', type: 'int8', is_identity: true, is_primary_key: true }));
const column = await given(meta.columns.create({ table_id: table.id, name: 'code', type: 'text', is_unique: true }));
await given(meta.columns.update(column.id, { name: 'secret', is_nullable: false, is_unique: false }));
await given(meta.tables.update(table.id, { name: 'voucher', rls_enabled: true }));

// What these hold is the server's own.
for (const kind of ['config', 'extensions', 'roles', 'schemas']) assert.ok((await given(meta[kind].list({}))).length, kind);
await given(meta.version.retrieve());

const varies = /(^|_)id$|^(bytes|size|class|owner|grant(or|ee))$|_estimate$/;
const sorted = (items) => items.map((it) => JSON.stringify(it)).sort().map((it) => JSON.parse(it));
const steady = (key, value) => (varies.test(key) ? undefined : value);
const answers = [];
for (const kind of [
  'columnPrivileges', 'columns', 'foreignTables', 'functions', 'indexes', 'materializedViews', 'policies',
  'publications', 'relationships', 'tablePrivileges', 'tables', 'triggers', 'types', 'views',
]) {
  const listed = JSON.parse(JSON.stringify(await given(meta[kind].list({})), steady));
  answers.push(kind, JSON.stringify(listed, (_, value) => (Array.isArray(value) ? sorted(value) : value), 1));
}
writeFileSync(process.env.ANSWERS, answers.join('\n'));
await meta.end();
assert.deepEqual(failures, []);
