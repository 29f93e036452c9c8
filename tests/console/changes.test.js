// Pages that stay open while things change or fail under them, on a small cluster of their own.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { test } from "node:test";
import { complaints, dialog, figureComesTo, page, press, region, rookery, sees } from "./page.js";
import { ask, home, local, signal, status, url, value, visit } from "./small.js";

test("a backup that is taken while the page is open gets its row", async () => {
  rookery(`fleet backups --to ${home}/backups --every never`);
  await visit("databases/shop");
  await sees("There are none yet", region("Backups"));
  rookery("db backup shop");
  await region("Backups").locator("tbody tr").waitFor();
});

test("a moment is refused in the zone in which it was asked for", async () => {
  const browser = await page.context().newCDPSession(page);
  await browser.send("Emulation.setTimezoneOverride", { timezoneId: "Asia/Kolkata" });
  await press("Restore a moment");
  await dialog.getByLabel("Name").fill("copy");
  await dialog.getByLabel("Moment").fill("2999-01-01T00:00");
  await press("Restore", dialog);
  const [, now] = (await dialog.getByRole("alert").innerText()).match(/it is (.*) now/);
  assert.ok(Math.abs(Date.parse(`${now}+05:30`) - Date.now()) < 600_000, now);
  await press("Cancel", dialog);
});

test("a rewound database keeps its month's usage", async () => {
  const lines = () => rookery("db usage shop").databases;
  const used = () => lines().reduce((sum, it) => sum + it.usage.transactions, 0);
  while (used() < 20) ask("UPDATE t SET id = id WHERE id = 1");
  rookery("db rewind shop --to latest");
  await visit("databases/shop");
  assert.ok(parseFloat(await region("Usage this month").locator("dd").first().innerText()) >= 20);
  assert.doesNotMatch(JSON.stringify(lines()), /rewinding/);
});

test("a session has the name that it connected with", async (t) => {
  const client = spawn("psql", [url], { env: { ...process.env, PGAPPNAME: "till" } });
  t.after(() => client.kill());
  await sees("till", region("Sessions"));
  assert.match(JSON.stringify(rookery("db sessions shop")), /till/);
});

test("the list marks a suspended database", async () => {
  await visit("databases");
  rookery("db suspend shop");
  await sees("suspended", page.getByRole("table"));
  rookery("db resume shop");
  await page.getByText("suspended").waitFor({ state: "detached" });
});

test("a table's name in the graph is not read as markup", async () => {
  const table = "a{b|bold}c";
  const rows = Array(60).fill({ table, partition: 0, uses: 9 });
  await page.route("**/explanation", (it) => it.fulfill({ json: { graph: { rows, edges: [] } } }));
  await visit("databases/shop");
  await page.evaluate(() => {
    window.drawn = "";
    CanvasRenderingContext2D.prototype.fillText = (text) => (window.drawn += text);
  });
  const graph = region("Graph").getByRole("img");
  await graph.scrollIntoViewIfNeeded();
  const drawn = () => page.evaluate(() => window.drawn.replaceAll("\u200b", ""));
  for (let step = 0; !(await drawn()).includes("A row of"); step++) {
    assert.ok(step < 2500, "no row was hit");
    const { x, y, width, height } = await graph.boundingBox();
    await page.mouse.move(x + (width * (step % 50)) / 50, y + height * (0.4 + step / 5000));
  }
  assert.ok((await drawn()).includes(table), await drawn());
  await page.unrouteAll();
});

test("an idle database's page names the successor of a leader that is killed", async () => {
  rookery("db split shop --partitions 2 --by hash --wait");
  const { leader } = rookery("db show shop").partitions[1];
  await visit("databases/shop", (leader + 1) % 3);
  const cell = region("Partitions").locator("tbody tr").nth(1).locator("td").nth(1);
  await sees(String(leader), cell);
  await figureComesTo("Rate", (shown) => shown === 0);
  signal(leader, "SIGKILL");
  await sees(new RegExp(`^[^${leader}]$`), cell);
  local(`start --node ${leader}`);
});

test("figures are dated while most nodes are down, or the console's own is paused", async () => {
  const date = page.getByRole("status");
  for (const place of ["", "databases/shop"]) {
    await visit(place, 0);
    for (const nodes of [[1, 2], [0]]) {
      await region("Rate").waitFor();
      await date.waitFor({ state: "detached" });
      const pids = nodes.map((it) => status().nodes[it].pid);
      pids.forEach((it) => process.kill(it, "SIGSTOP"));
      try {
        await date.waitFor({ timeout: 25_000 });
        if (nodes.length > 1) await page.getByRole("alert").filter({ hasNotText: "No backups" }).first().waitFor();
        assert.equal(await page.getByText("run `rookery init`").count(), 0);
      } finally {
        pids.forEach((it) => process.kill(it, "SIGCONT"));
      }
    }
  }
});

test("what a new leader of the directory has yet to measure is a dash", async () => {
  const unmeasured = (edit) => async (route) =>
    route.fulfill({ json: edit(await (await route.fetch()).json()) });
  const forget = (it) => ({ ...it, used_bytes: 0, traffic: null });
  await page.route(
    "**/activity",
    unmeasured((it) => ({ ...it, now: forget(it.now), minutes: [], day: [] })),
  );
  await page.route(
    "**/overview*",
    unmeasured((it) => ({ ...forget(it), history: [] })),
  );
  rookery("db list");
  await visit("databases/shop");
  assert.deepEqual([await value("Rate"), await value("Size")], ["–", "–"]);
  await visit("");
  assert.equal(await value("Rate"), "–");
  await sees("Databases hold –");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("an empty node that is killed is down, and not spare", async () => {
  local("add --nodes 1");
  await sees("1 spare node", region("Packing"));
  signal(3, "SIGKILL");
  await sees("down", page.getByRole("group", { name: "Node 3", exact: true }));
  assert.equal(await page.getByText("spare node").count(), 0);
  assert.deepEqual(complaints, []);
});
