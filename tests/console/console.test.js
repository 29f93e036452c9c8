// An operator's visit to the console, in Chromium. scripts/console has made the cluster, and keeps
// its tenants at work. The steps share one tab, and run in order.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  complaints,
  dialog,
  figureComesTo,
  open,
  page,
  photograph,
  press,
  region,
  requests,
  rookery,
  run,
  search,
  sees,
  signIn,
} from "./page.js";

const { ROOKERY_API, ROOKERY_TOKEN, CLUSTER_DIR, DWELL_SECONDS } = process.env;

async function copyWorkingUrl() {
  await press("Copy", dialog);
  await sees("Copied");
  const url = await page.evaluate(() => navigator.clipboard.readText());
  assert.equal(run("psql", "-XAt", url, "-c", "SELECT 6 * 7"), "42");
  return url;
}

test("nothing is shown without the right token", async () => {
  await page.goto(ROOKERY_API);
  await signIn("wrong");
  await sees("token", page.getByRole("alert"));
  await photograph("sign-in");
  await signIn(ROOKERY_TOKEN);
  await region("Packing").waitFor();
});

test("the fleet's figures are those of the command line", async () => {
  await figureComesTo("Databases", (shown) => shown === rookery("db list").length);
  await figureComesTo("Rate", (shown) => shown > 0);
  await figureComesTo("Nodes saved", (shown) => {
    const { bounds, nodes_in_use } = rookery("fleet plan");
    return shown > 0 && shown === bounds.by_declared_sizes - nodes_in_use;
  });
  await region("Packing").locator('.bar a[title^="shop:"]').first().waitFor();
});

test("a tenant's page follows it live, through a split by hash and then one by workload", async () => {
  await search.fill("shop");
  await open("shop");
  await figureComesTo("Rate", (shown) => shown > 200 && shown < 600);
  await figureComesTo("Latency", (shown) => shown > 0);
  await figureComesTo("Cross-partition", (shown) => shown === 0);
  await region("Graph")
    .getByRole("img", { name: /rows in 1 partition/ })
    .waitFor();

  rookery("db split shop --partitions 4 --by hash --wait");
  await figureComesTo("Cross-partition", (shown) => shown > 80);
  await region("Graph")
    .getByRole("img", { name: /rows in 4 partitions/ })
    .waitFor();
  await sleep(DWELL_SECONDS * 1000);
  await photograph("hashed");

  rookery("db split shop --partitions 4 --by workload --wait");
  await figureComesTo("Cross-partition", (shown) => shown < 10);
  assert.equal(await region("Partitions").locator("tbody tr").count(), 4);
  await sleep(DWELL_SECONDS * 1000);
  await photograph("tenant");
});

test("the autopilot's moves are shown as they run, and its decisions with their reasons", async () => {
  await open("Fleet");
  rookery("fleet autopilot on");
  await sees("since an operator said so", region("Autopilot"));
  await sees(/Partition \d+, from nodes/, region("Moves"));
  await sees(/Empty node \d+, since \d+ nodes are enough/, region("Autopilot"));
  await sleep(DWELL_SECONDS * 1000);
  await photograph("fleet");
});

test("any tenant is found by part of its name", async () => {
  const names = rookery("db list").map((it) => it.name);
  await search.fill("");
  await open("Databases");
  await sees(`${names.length.toLocaleString("en")} databases, the busiest 100 shown`);
  await photograph("databases");
  const part = names.at(-1).slice(2);
  await search.fill(part.toUpperCase());
  await sees(new RegExp(`^${names.filter((it) => it.includes(part)).length} database`));
  await sees(names.at(-1), page.getByRole("table"));
  await search.fill("<b>nobody");
  await sees("No name has “<b>nobody” in it.");
  await search.fill("");
});

test("a database is created, its copied URL works, and it is resized and dropped", async () => {
  await press("New database");
  await dialog.getByLabel("Name").fill("shop");
  await dialog.getByLabel("Size").fill("2 GiB");
  await press("Create");
  await sees("already exists", dialog);
  await photograph("create");
  await dialog.getByLabel("Name").fill("visitor");
  await press("Create");
  const first = await copyWorkingUrl();
  await press("Open it");
  await press("New password");
  await press("Make one");
  assert.notEqual(await copyWorkingUrl(), first);
  await press("Done");

  await press("Resize");
  await dialog.getByLabel("Transactions a second").fill("350");
  await press("Resize", dialog);
  await sees("of 350 tps");
  const { size_bytes, tps } = rookery("db show visitor");
  assert.deepEqual([size_bytes, tps], [2 * 1024 ** 3, 350]);

  await press("Suspend");
  await press("Suspend", dialog);
  await sees("suspended");
  assert.ok(rookery("db show visitor").suspended);
  await press("Resume");
  await press("Resume", dialog);
  await page.getByText("suspended").waitFor({ state: "detached" });

  await press("Drop");
  await dialog.getByLabel("Type its name").fill("shop");
  await press("Drop", dialog);
  await sees("That is not its name");
  await dialog.getByLabel("Type its name").fill("visitor");
  await press("Drop", dialog);
  await page.getByRole("heading", { name: "Databases" }).waitFor();
  assert.ok(rookery("db list").every((it) => it.name !== "visitor"));
});

test("a dropped database is brought back, rewound and restored", async () => {
  const card = region("Backups");
  await press("Bring back", region("Dropped"));
  await card.waitFor();
  const { url } = rookery("db password visitor");
  const ask = (at, query) => run("psql", "-XAt", at, "-c", query);
  ask(url, "CREATE TABLE kept AS SELECT 7");
  rookery(`fleet backups --to ${CLUSTER_DIR}/backups`);
  rookery("db backup visitor");
  await sleep(2000);
  const moment = new Date().toLocaleString("sv").replace(" ", "T").replace(/:00$/, "");
  await sleep(1000);
  ask(url, "DROP TABLE kept");

  const { id } = rookery("db show visitor");
  await page.reload();
  await press("Rewind", card);
  await dialog.getByLabel("Moment").fill(moment);
  await dialog.getByLabel("Type its name").fill("visitor");
  await photograph("rewind");
  await press("Rewind", dialog);
  await dialog.waitFor({ state: "detached" });
  while (rookery("db list").some((it) => it.id === id)) await sleep(200);
  assert.equal(ask(url, "TABLE kept"), "7");

  rookery("db backup visitor");
  await page.reload();
  await press("Restore", card);
  await dialog.getByLabel("Name").fill("visitor-again");
  await press("Restore", dialog);
  const copy = await dialog.getByLabel("URL").inputValue();
  while (rookery("db list").some((it) => it.restoring)) await sleep(200);
  assert.equal(ask(copy, "TABLE kept"), "7");
  await press("Open it", dialog);
  rookery("fleet backups --every never");
});

test("a dialog that was left open changes no later database of that name", async () => {
  const create = (customer) => rookery(`db create staging --size 1GB --tps 5 --customer ${customer}`);
  const [name, moment] = [{ "Type its name": "staging" }, { Moment: "2020-01-01T00:00" }];
  create("first");
  await page.goto(`${ROOKERY_API}/console/#/databases/staging`);
  await sees("first");
  for (const [opener, verb, fields = {}] of [
    ["Drop", "Drop", name],
    ["Resize", "Resize", { Size: "2 GB" }],
    ["New password", "Make one"],
    ["Rewind", "Rewind", { ...moment, ...name }],
    ["Restore a moment", "Restore", { ...moment, Name: "copy" }],
    ["Suspend", "Suspend"],
    ["Resume", "Resume"],
  ]) {
    if (verb === "Resume") rookery("db suspend staging");
    await press(opener);
    rookery("db drop staging --purge");
    await sees(create(`after-${verb.toLowerCase().replace(" ", "-")}`).customer);
    for (const [label, text] of Object.entries(fields)) await dialog.getByLabel(label).fill(text);
    await press(verb, dialog);
    await sees("is not the one that was meant", dialog);
    await press("Cancel", dialog);
  }
});

test("a resize sends only what was changed, and cannot be left while it is under way", async () => {
  await press("Resize");
  rookery("db resize staging --tps 9");
  await dialog.getByLabel("Size").fill("2 GB");
  const held = new Promise((hold) =>
    page.route("**/databases/staging", (it) =>
      it.request().method() === "PATCH" ? hold(it) : it.continue(),
    ),
  );
  await press("Resize", dialog);
  const request = await held;
  assert.ok(await dialog.getByRole("button", { name: "Cancel" }).isDisabled());
  await page.keyboard.press("Escape");
  await dialog.waitFor();
  await request.continue();
  await sees("of 2 GB");
  const { size_bytes, tps } = rookery("db show staging");
  assert.deepEqual([size_bytes, tps], [2e9, 9]);
  await page.unrouteAll();
});

test("a node that is killed is shown as such, and the console goes on", async () => {
  await open("Fleet");
  const { id } = rookery("fleet status").nodes.findLast((node) => node.leaders > 0);
  process.kill(rookery(`local status --dir ${CLUSTER_DIR}`).nodes[id].pid, "SIGKILL");
  const tile = page.getByRole("group", { name: `Node ${id}`, exact: true });
  await sees("down", tile);
  await page.emulateMedia({ colorScheme: "dark" });
  await sleep(2500);
  await photograph("dark");
  rookery(`local start --dir ${CLUSTER_DIR} --node ${id}`);
  await tile.getByText("down").waitFor({ state: "detached" });
});

test("a second cell is shown by itself, and a database that moves there is still found", async () => {
  rookery(`local add --dir ${CLUSTER_DIR} --nodes 4`);
  rookery("db create emigrant --size 1GB --tps 50");
  rookery("db move emigrant --cell 1 --wait");
  rookery("fleet drain 12");
  await press("Cell 1");
  await figureComesTo("Databases", (shown) => shown === 1);
  await sees("1 spare node", region("Packing"));
  assert.equal(await region("Packing").getByRole("group").count(), 3);
  await photograph("cell");
  await search.fill("emigrant");
  await open("emigrant");
  const { replicas } = rookery("db show emigrant").partitions[0];
  await sees(replicas.join(", "), region("Partitions"));
});

test("it fits a phone", async () => {
  await page.setViewportSize({ width: 400, height: 800 });
  await page.goto(`${ROOKERY_API}/console/#/databases/shop`);
  await region("Graph").getByRole("img").waitFor();
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 400);
  await photograph("phone");
});

test("a customer sees its own databases, and neither others nor the fleet", async () => {
  rookery("db create orders --size 1GB --tps 50 --customer acme");
  await page.setViewportSize({ width: 1368, height: 800 });
  await press("Sign out");
  await signIn(rookery("token create --customer acme").token);
  await sees('There is no database "shop"');
  await open("Databases");
  await sees(/^1 database$/);
  assert.equal(await page.getByRole("link", { name: "Fleet" }).count(), 0);
  await open("orders");
  await sees("Log written");
  assert.equal(await page.getByRole("alert").count(), 0);
  await photograph("customer");
});

test("signing out forgets the token; nothing came from elsewhere, and nothing went wrong", async () => {
  await press("Sign out");
  await page.reload();
  await page.getByLabel("Token").waitFor();
  const isAstray = (url) => !url.startsWith(`${ROOKERY_API}/`) || url.includes(ROOKERY_TOKEN);
  assert.deepEqual(requests.filter(isAstray), []);
  assert.deepEqual(complaints, []);
});
