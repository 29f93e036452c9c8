// The pieces that every page is made of.

import { sentence, time, withLocalTimes } from "./format.js";
import { html, useRef, useState } from "./libraries.js";

const COPIED_MILLISECONDS = 1500;

export const pageOf = (name) => `#/databases/${encodeURIComponent(name)}`;
export const width = (share) => ({ width: `${Math.min(share > 0 ? share : 0, 1) * 100}%` });

export const DatabaseLink = ({ name }) => html`<a href=${pageOf(name)}>${name}</a>`;
export const Quiet = ({ children }) => html`<p class="quiet">${children}</p>`;
export const Badge = ({ tone = "", children }) =>
  html`<span class="badge ${tone}">${children}</span>`;
export const Swatch = ({ colour }) => html`<i class="swatch" style=${{ background: colour }} />`;

/** Keeps a long name from widening its table. */
export const Clipped = ({ text, children }) =>
  html`<span class="clipped" title=${text}>${children ?? text}</span>`;

/** What is being done to a database, if anything. */
export function Doings({ database: { moves_running, backing_up, restoring, failure } }) {
  const chore = restoring ? "restore" : "backup";
  if (failure) return html`<span title=${failure}><${Badge} tone="bad">${chore} failed<//></span>`;
  const doing =
    (restoring && "restoring") || (backing_up && "backing up") || (moves_running > 0 && "moving");
  return doing && html`<${Badge} tone="good">${doing}<//>`;
}

export const Failure = ({ error }) =>
  error && html`<p class="failure" role="alert">${sentence(withLocalTimes(error.message))}</p>`;

export const Stale = ({ since }) =>
  since && html`<p class="failure" role="status">These figures are from ${time(since / 1000)}</p>`;

export const Card = ({ title, note, aside, children }) => html`
  <section class="card" aria-label=${title}>
    <header><div><h2>${title}</h2>${note && html`<p>${note}</p>`}</div>${aside}</header>
    ${children}
  </section>`;

/** Scrolls when it is long, and says `otherwise` when it is empty. */
export const Log = ({ entries, otherwise }) =>
  entries.length > 0 ? html`<ol class="log">${entries}</ol>` : html`<${Quiet}>${otherwise}<//>`;

export const Figure = ({ label, value, note, share }) => html`
  <section class="card figure" aria-label=${label}>
    <h2>${label}</h2>
    <p><strong>${value}</strong> ${note}</p>
    ${share !== undefined && html`<${Gauge} share=${share} />`}
  </section>`;

export const Gauge = ({ share }) => html`
  <div class="bar thin"><i class=${share > 1 ? "over" : ""} style=${width(share)} /></div>`;

export const Table = ({ headings, children }) => html`
  <div class="scrolls"><table>
    <thead><tr>${headings.map((heading) => html`<th>${heading}</th>`)}</tr></thead>
    <tbody>${children}</tbody>
  </table></div>`;

/** Pairs of a value and its label. With only one, there is nothing to choose. */
export function Choices({ choices, chosen, onChoose }) {
  const choice = ([value, label]) => html`
    <button aria-pressed=${value === chosen} onClick=${() => onChoose(value)}>${label}</button>`;
  return choices.length > 1 && html`<div class="choices">${choices.map(choice)}</div>`;
}

export function Copyable({ label, text }) {
  const [field, [isCopied, setCopied]] = [useRef(), useState(false)];
  async function copy() {
    field.current.select();
    // Over plain HTTP a browser offers only the older way.
    await (navigator.clipboard?.writeText(text) ?? document.execCommand("copy"));
    setCopied(true);
    setTimeout(setCopied, COPIED_MILLISECONDS, false);
  }
  return html`
    <div class="copyable">
      <input ref=${field} aria-label=${label} readonly value=${text} />
      <button type="button" onClick=${copy}>${isCopied ? "Copied" : "Copy"}</button>
    </div>`;
}
