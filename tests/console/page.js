// One tab of Chromium, and the command, for the tests of the console.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";

const { ROOKERY, SCREENSHOTS } = process.env;

export const run = (program, ...words) =>
  execFileSync(program, words, { encoding: "utf8", maxBuffer: 1 << 26 }).trim();
export const rookery = (words) => JSON.parse(run(ROOKERY, ...words.split(" "), "--json"));

const browser = await chromium.launch({ executablePath: "/usr/bin/chromium" });
export const page = await browser.newPage({
  viewport: { width: 1368, height: 800 },
  permissions: ["clipboard-read", "clipboard-write"],
});
page.setDefaultTimeout(120_000);
after(() => browser.close());

export const [requests, complaints] = [[], []];
page.on("request", (request) => requests.push(request.url()));
page.on("pageerror", (error) => complaints.push(error.stack));
page.on("console", (it) => /Content Security Policy/.test(it.text()) && complaints.push(it.text()));

export const region = (name) => page.getByRole("region", { name, exact: true });
export const sees = (text, within = page) => within.getByText(text).first().waitFor();
export const press = (name, within = page) => within.getByRole("button", { name, exact: true }).click();
export const open = (name) => page.getByRole("link", { name, exact: true }).first().click();
export const dialog = page.getByRole("dialog");
export const search = page.getByRole("searchbox");
export const photograph = (name) =>
  page.screenshot({ path: `${SCREENSHOTS}/${name}.png`, fullPage: true });

export async function figureComesTo(name, isWanted) {
  const read = async () =>
    parseFloat((await region(name).locator("strong").innerText()).replaceAll(",", ""));
  for (let tries = 0; !isWanted(await read()); tries++) {
    assert.ok(tries < 240, `${name} stays at ${await read()}`);
    await sleep(500);
  }
}

export async function signIn(token) {
  await page.getByLabel("Token").fill(token);
  await press("Sign in");
}
