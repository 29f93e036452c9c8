// Why a database's clients were told to retry.

import { databasePath, useLive } from "./api.js";
import { number } from "./format.js";
import { html } from "./libraries.js";
import { Card, Failure, Quiet, Table } from "./parts.js";

/** Every node is asked each time. */
const ABORTS_MILLISECONDS = 15_000;
/** The commonest come first. `rookery db explain` lists them all. */
const SHOWN_MAX = 10;
const HEADINGS = ["Aborts", "Cause", "At this statement", "Against this one"];

function Row({ count, cause, statement, other_statement }) {
  return html`
    <tr>
      <td>${number(count)}</td>
      <td>${cause.replace("_", " ")}</td>
      <td class="query" title=${statement}>${statement}</td>
      <td class="query" title=${other_statement}>${other_statement}</td>
    </tr>`;
}

export function Aborts({ name }) {
  const { value: aborts = [], error } = useLive(databasePath(name, "/aborts"), {
    every: ABORTS_MILLISECONDS,
  });
  if (aborts.length === 0 && !error) return null;
  const heard = aborts.filter(({ cause }) => cause !== "not_heard");
  const rows = heard.slice(0, SHOWN_MAX).map((row, at) => html`<${Row} key=${at} ...${row} />`);
  return html`
    <${Card} title="Aborts" note="Transactions that were not applied, and had to be run again">
      <${Failure} error=${error} />
      <${Table} headings=${HEADINGS}>${rows}<//>
      ${heard.length < aborts.length && html`<${Quiet}>Some nodes did not answer, and are left out.<//>`}
    <//>`;
}
