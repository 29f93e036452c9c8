// Who is connected to a database, and what each is doing.

import { databasePath, useLive } from "./api.js";
import { count, duration } from "./format.js";
import { html } from "./libraries.js";
import { Badge, Card, Failure, Quiet, Table } from "./parts.js";

/** Every node is asked each time. */
const SESSIONS_MILLISECONDS = 5000;
/** Those with the oldest transactions come first. `rookery db sessions` lists them all. */
const SHOWN_MAX = 50;
const HEADINGS = ["Process", "Client", "State", "For", "Transaction", "Query"];

function Session({ pid, client_address, application_name, state, blocked_by, query, ...ages }) {
  const wait = blocked_by && html`<${Badge} tone="warm">waits for ${blocked_by.join(", ")}<//>`;
  return html`
    <tr>
      <td>${pid}</td>
      <td>${client_address} ${application_name}</td>
      <td>${wait || state}</td>
      <td>${duration(ages.state_seconds)}</td>
      <td>${duration(ages.transaction_seconds)}</td>
      <td class="query" title=${query}>${query}</td>
    </tr>`;
}

export function Sessions({ name, stamp }) {
  const { value, error } = useLive(databasePath(name, "/sessions"), {
    every: SESSIONS_MILLISECONDS,
    stamp,
  });
  const { sessions = [], complete = true } = value ?? {};
  const row = (session) => html`<${Session} key=${session.pid} ...${session} />`;
  const table = html`<${Table} headings=${HEADINGS}>${sessions.slice(0, SHOWN_MAX).map(row)}<//>`;
  return html`
    <${Card} title="Sessions"
      note="${count(value?.sessions.length, "connection")}, the oldest transaction first">
      <${Failure} error=${error} />
      ${sessions.length > 0 && table}
      ${!complete && html`<${Quiet}>Some nodes did not answer, and are left out.<//>`}
    <//>`;
}
