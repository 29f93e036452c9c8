// The console says what is so, and no more than it knows.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  complaints,
  dialog,
  open,
  page,
  photograph,
  press,
  region,
  rookery,
  sees,
  signIn,
} from "./page.js";
import { ask, home, local, signal, status, url, visit } from "./small.js";

afterEach(() => page.unrouteAll({ behavior: "ignoreErrors" }));

const create = (name) => rookery(`db create ${name} --size 1GB --tps 5`);
const rowOf = (name) => page.getByRole("row").filter({ hasText: name }).first();
const edit = (pattern, change) =>
  page.route(pattern, async (route) =>
    route.fulfill({ json: change(await (await route.fetch()).json()) }),
  );

test("the list shows no zero for a busy database while the directory changes leaders", async (t) => {
  const metrics = async ({ api }) => {
    const headers = { Authorization: `Bearer ${process.env.ROOKERY_TOKEN}` };
    return (await fetch(`${api}/metrics`, { headers })).text();
  };
  const pages = await Promise.all(status().nodes.map(metrics));
  const leader = pages.findIndex((it) => it.includes("\nrookery_leads_directory 1"));
  const other = (leader + 1) % 3;
  rookery(`db move shop --partition ${rookery("db show shop").partitions[0].id} --to ${other} --wait`);
  const client = spawn("psql", [url.replace(status().address, status().nodes[other].sql)], {
    stdio: ["pipe", "ignore", "ignore"],
  });
  t.after(() => client.kill());
  client.stdin.write("UPDATE t SET id = id WHERE id = 1 \\watch 0.05\n");
  await visit("databases", other);
  const cell = (at) => rowOf("shop").locator("td").nth(at).innerText();
  while (!(parseFloat(await cell(2)) > 0 && parseFloat(await cell(4)) > 0)) await sleep(200);

  signal(leader, "SIGKILL");
  t.after(() => local(`start --node ${leader}`));
  for (let wasUnknown = false; !(wasUnknown && parseFloat(await cell(2)) > 0); await sleep(100)) {
    const [rate, used] = [await cell(2), await cell(4)];
    assert.ok(parseFloat(rate) !== 0 && parseFloat(used) !== 0, `${rate}; ${used}`);
    wasUnknown ||= rate.startsWith("–");
  }
});

test("a database that has not been measured is not called idle, nor counted as such", async () => {
  while (!status().nodes.every((it) => it.up)) await sleep(200);
  await edit("**/activity", (it) => ({ ...it, now: { ...it.now, traffic: null }, minutes: [] }));
  await edit("**/overview*", (it) => ({ ...it, databases_active: 0, history: [] }));
  await visit("databases/shop");
  assert.doesNotMatch(await region("Latency").innerText(), /idle/);
  await visit("");
  assert.match(await region("Databases").innerText(), /with – active/);
});

test("the list dates figures that it cannot renew", async () => {
  await visit("databases");
  await rowOf("shop").waitFor();
  await page.route("**/search*", (it) => it.abort());
  await sees("These figures are from", page.getByRole("status"));
});

test("the cards are those of the database that has the name now", async () => {
  create("idle");
  await visit("databases/idle");
  const partition = () => new RegExp(`^${rookery("db show idle").partitions[0].id}$`);
  const cell = region("Partitions").locator("td").first();
  await sees(partition(), cell);
  // The page sees neither the gap, nor a change of rate.
  await edit("**/activity", (it) => ({ ...it, now: { ...it.now, traffic: null } }));
  await sleep(2500);
  rookery("db drop idle --purge");
  create("idle");
  await sees(partition(), cell);
});

test("a drop says what it will do to a restore, and to a rewind", async () => {
  for (const [name, consequence] of [
    ["shop", /erased now, and cannot be brought back/],
    ["shop.rewinding", /calls the rewind off, and leaves shop as it is/],
  ]) {
    await edit("**/activity", (it) => ({
      ...it,
      now: { ...it.now, database: { ...it.now.database, name, restoring: true } },
    }));
    await visit("databases/shop");
    await press("Drop");
    assert.match(await dialog.innerText(), consequence);
    await press("Cancel", dialog);
  }
});

test("a resize sends a value that was typed, though the dialog opened with it", async () => {
  await visit("databases/shop");
  await press("Resize");
  rookery("db resize shop --tps 9 --size 3GB");
  for (const text of ["", "100"]) await dialog.getByLabel("Transactions a second").fill(text);
  await press("Resize", dialog);
  await dialog.waitFor({ state: "detached" });
  const { tps, size_bytes } = rookery("db show shop");
  assert.deepEqual([tps, size_bytes], [100, 3e9]);
});

test("a size that is too large is refused in plain words", async () => {
  await visit("databases/shop");
  await press("Resize");
  await dialog.getByLabel("Size").fill("99999999PB");
  await press("Resize", dialog);
  assert.equal(await dialog.getByRole("alert").innerText(), "A size is at most 9 PB");
});

test("a rewind is seen to end, and the backups from before it stay listed", async () => {
  rookery(`fleet backups --to ${home}/backups`);
  rookery("db backup shop");
  await sleep(2000);
  const moment = new Date().toLocaleString("sv").replace(" ", "T").replace(/:00$/, "");
  await sleep(1000);
  ask("DELETE FROM t");
  await visit("databases/shop");
  await press("Rewind", region("Backups"));
  await dialog.getByLabel("Moment").fill(moment);
  await dialog.getByLabel("Type its name").fill("shop");
  await press("Rewind", dialog);
  await sees("The rewind has ended", region("Backups"));
  assert.equal(ask("SELECT count(*) FROM t"), "1000");
  await sees("before a rewind", region("Backups"));
  await photograph("rewound");
});

test("a suspended database keeps its badge when its sessions cannot be had", async (t) => {
  rookery("db suspend shop");
  t.after(() => rookery("db resume shop"));
  await page.route("**/sessions", (it) => it.abort());
  await visit("databases/shop");
  await region("Sessions").getByRole("alert").waitFor();
  assert.match(await page.getByRole("heading", { level: 1 }).innerText(), /suspended/);
  assert.doesNotMatch(await region("Sessions").innerText(), /0 connections/);
});

test("Back waits for the dialog that has the only copy of a password", async () => {
  await visit("databases");
  await open("shop");
  await press("New password");
  await press("Make one");
  const made = await dialog.getByLabel("URL").inputValue();
  await page.goBack();
  await page.evaluate(() => new Promise((done) => setTimeout(done, 200)));
  assert.equal(await dialog.getByLabel("URL").inputValue(), made);
  await press("Done");
  await page.getByRole("heading", { name: "Databases" }).waitFor();
});

test("the URL of a restored copy stays when its source is dropped", async () => {
  create("source");
  rookery("db backup source");
  await visit("databases/source");
  await region("Backups").getByRole("button", { name: "Restore", exact: true }).first().click();
  await dialog.getByLabel("Name").fill("copy");
  await press("Restore", dialog);
  const made = await dialog.getByLabel("URL").inputValue();
  rookery("db drop source");
  await sees('There is no database "source"');
  assert.equal(await dialog.getByLabel("URL").inputValue(), made);
  await press("Open it", dialog);
});

test("a name that is taken is not brought back, and the advice fits the page", async () => {
  create("taken");
  rookery("db drop taken");
  create("taken");
  await visit("databases");
  await press("Bring back", region("Dropped").getByRole("row").filter({ hasText: "taken" }));
  const advice = await region("Dropped").getByRole("alert").innerText();
  assert.equal(advice, "Another database is called taken now; drop that first");
});

test("the longest names leave the list's figures in view", async () => {
  const name = "w".repeat(63);
  create(`${name} --customer ${name}`);
  await visit("databases");
  const { x, width } = await rowOf(name).locator("td").last().boundingBox();
  await photograph("long-names");
  assert.ok(x + width <= page.viewportSize().width, `it ends at ${x + width}`);
});

test("the sign-in says why a token is of no use", async () => {
  const { id, token } = rookery("token create --operator");
  await visit("databases");
  await press("Sign out");
  await signIn(token);
  await rowOf("shop").waitFor();
  rookery(`token revoke ${id}`);
  await sees("Your token has been revoked", page.getByRole("alert"));
});

test("the token for metrics does not sign in", async () => {
  await visit("databases");
  await press("Sign out");
  await signIn(rookery(`token --metrics --secret-file ${home}/secret`).token);
  await sees("opens only /metrics", page.locator(".sign-in").getByRole("alert"));
  assert.deepEqual(complaints, []);
});
