import assert from "node:assert/strict";
import { after, test } from "node:test";
import pg from "pg";
import Cursor from "pg-cursor";

const pool = new pg.Pool({ connectionString: process.env.DATABASE_URL });
after(() => pool.end());

async function inTransaction(work) {
  const client = await pool.connect();
  try {
    await client.query("BEGIN");
    await work(client);
    await client.query("COMMIT");
  } finally {
    client.release();
  }
}

test("values come back as they went", async () => {
  const sent = {
    status: "paid",
    token: crypto.randomUUID(),
    placed: new Date(),
    details: { a: [1.5, null] },
    tags: ["a b", '"', null],
    receipt: Buffer.from([0, 255]),
    origin: "10.0.0.1",
  };
  const names = Object.keys(sent);
  const marks = names.map((_, index) => `$${index + 1}`);
  const text = `INSERT INTO purchase (customer_id, ${names}) VALUES (1, ${marks}) RETURNING ${names}`;
  assert.deepEqual((await pool.query(text, Object.values(sent))).rows, [sent]);
});

test("concurrent transfers keep the total", async () => {
  const add = { name: "add", text: "UPDATE customer SET balance = balance + $2 WHERE id = $1" };
  const transfer = async (client) => {
    await client.query(add, [1, -0.25]);
    await client.query(add, [2, 0.25]);
  };
  await Promise.all(Array.from({ length: 100 }, () => inTransaction(transfer)));
  const { rows } = await pool.query("SELECT balance FROM customer WHERE id = ANY($1) ORDER BY id", [[1, 2]]);
  assert.deepEqual(rows, [{ balance: "75.00" }, { balance: "125.00" }]);
});

test("errors have their fields", async () => {
  const orphan = pool.query("INSERT INTO purchase (customer_id) VALUES ($1)", [99]);
  await assert.rejects(orphan, { code: "23503", table: "purchase", constraint: "purchase_customer_id_fkey" });
  await assert.rejects(pool.query("SELECT id, emial FROM customer"), { code: "42703", position: "12" });
});

test("a cursor reads a batch at a time", () =>
  inTransaction(async (client) => {
    await client.query("INSERT INTO purchase (id, customer_id) SELECT generate_series(1000, 1249), 2");
    const cursor = client.query(new Cursor("SELECT id FROM unpaid WHERE id >= $1 ORDER BY id", [1000]));
    for (const last of [1099, 1199, 1249]) {
      assert.equal((await cursor.read(100)).at(-1).id, last);
    }
    await cursor.close();
  }));
