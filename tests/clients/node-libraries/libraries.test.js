// Libraries that need functions, triggers, extensions or notifications.
const assert = require('node:assert/strict');
const { test } = require('node:test');
const { setTimeout: sleep } = require('node:timers/promises');

const url = process.env.DATABASE_URL;

test('Sequelize finds or creates once, through a temporary function', async (t) => {
  const { Sequelize, DataTypes } = require('sequelize');
  const db = new Sequelize(url, { logging: false });
  t.after(() => db.close());
  await db.query('CREATE EXTENSION citext');
  const User = db.define('user', { mail: { type: DataTypes.CITEXT, unique: true } });
  await db.sync({ force: true });
  await db.sync({ alter: true });
  const found = await Promise.all([1, 2, 3].map(() => User.findOrCreate({ where: { mail: 'A@x' } })));
  assert.equal(found.filter(([, isNew]) => isNew).length, 1);
  assert.equal(await User.count({ where: { mail: 'a@X' } }), 1);
});

test('TypeORM creates its extensions, and then finds nothing to change', async (t) => {
  const { DataSource, EntitySchema } = require('typeorm');
  const columns = {
    id: { primary: true, type: 'uuid', generated: 'uuid' },
    tags: { type: 'hstore', hstoreType: 'object' },
    flags: { type: 'bit', length: 3 },
  };
  const Item = new EntitySchema({ name: 'item', columns });
  const db = await new DataSource({ type: 'postgres', url, entities: [Item], synchronize: true }).initialize();
  t.after(() => db.destroy());
  const saved = await db.getRepository(Item).save({ tags: { a: '1' }, flags: '101' });
  assert.deepEqual(await db.getRepository(Item).find(), [saved]);
  assert.deepEqual((await db.driver.createSchemaBuilder().log()).upQueries, []);
});

test('Knex upserts through a trigger', async (t) => {
  const db = require('knex')({ client: 'pg', connection: url });
  t.after(() => db.destroy());
  await db.raw(`CREATE TABLE page (id int PRIMARY KEY, version int DEFAULT 1);
    CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.version = old.version + 1; RETURN new; END';
    CREATE TRIGGER bump BEFORE UPDATE ON page FOR EACH ROW EXECUTE PROCEDURE bump()`);
  const upsert = () => db('page').insert({ id: 1 }).onConflict('id').merge().returning(db.raw('xmax = 0 AS fresh, version'));
  assert.deepEqual(await upsert(), [{ fresh: true, version: 1 }]);
  assert.deepEqual(await upsert(), [{ fresh: false, version: 2 }]);
});

test('graphile-worker runs each job once, without polling', { timeout: 120_000 }, async (t) => {
  const { run, Logger } = require('graphile-worker');
  const [jobs, done, runners] = [[...Array(200).keys()], [], []];
  const taskList = { note: ({ n }) => void done.push(n) };
  const options = { connectionString: url, concurrency: 4, pollInterval: 600_000, logger: new Logger(() => () => {}), taskList };
  t.after(() => Promise.all(runners.map((runner) => runner.stop())));
  while (runners.length < 3) runners.push(await run({ ...options }));
  for (const n of jobs) await runners[0].addJob('note', { n });
  while (done.length < jobs.length) await sleep(50, null, { signal: t.signal });
  assert.deepEqual(done.sort((a, b) => a - b), jobs);
});
