// A small cluster with one database, which lasts as long as the file of tests that imports this.

import { after } from "node:test";
import { page, region, rookery, run, signIn } from "./page.js";

export const home = `${process.env.CLUSTER_DIR}/small`;
export const local = (words) => run(process.env.ROOKERY, "local", ...words.split(" "), "--dir", home);
export const status = () => rookery(`local status --dir ${home}`);
local(`up --port ${process.env.PORT} --node-cores 2 --node-memory 1GB`);
after(() => local("down"));
const { api, token } = status();
Object.assign(process.env, { ROOKERY_API: api, ROOKERY_TOKEN: token });
rookery("fleet autopilot off");
export const { url } = rookery("db create shop --size 1GB --tps 100");
export const ask = (query) => run("psql", "-XAt", url, "-c", query);
ask("CREATE TABLE t AS SELECT generate_series(1, 1000) AS id");

export const signal = (node, name) => process.kill(status().nodes[node].pid, name);
export const value = (name) => region(name).locator("strong").innerText();

/** At one node's own address, or else at the cluster's. */
export async function visit(place, node) {
  await page.goto(`${status().nodes[node]?.api ?? api}/console/#/${place}`);
  await page.evaluate(() => sessionStorage.clear());
  await page.reload();
  await signIn(token);
}
