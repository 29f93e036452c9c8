// The list of databases. The server does the searching, so the page is as quick with any number.

import { useLive } from "./api.js";
import { count, duration, number, size } from "./format.js";
import { html } from "./libraries.js";
import { Badge, DatabaseLink, Failure, Gauge, Quiet, Table } from "./parts.js";

const HEADINGS = ["Name", "Rate against target", "p99", "Used against size", "Partitions"];

export function DatabasesPage({ search }) {
  const { value: found, error } = useLive(`search?${new URLSearchParams({ name: search })}`);
  return html`
    <h1>Databases <small>${found && summary(found)}</small></h1>
    <${Failure} error=${error} />
    ${
      found &&
      html`
      <section class="card">
        ${
          found.count > 0
            ? html`<${Table} headings=${HEADINGS}>${found.databases.map(row)}<//>`
            : html`<${Quiet}>${search ? `No name has “${search}” in it.` : "There are none yet."}<//>`
        }
      </section>`
    }`;
}

function summary({ count: all, databases }) {
  return (
    count(all, "database") +
    (all > databases.length ? `, the busiest ${databases.length} shown` : "")
  );
}

function row({
  database: { name, size_bytes, tps, moves_running },
  traffic,
  used_bytes,
  partitions,
}) {
  const against = (share, text) =>
    html`<td><div class="against"><${Gauge} share=${share} />${text}</div></td>`;
  return html`
    <tr key=${name}>
      <td><${DatabaseLink} name=${name} /> ${moves_running > 0 && html`<${Badge} tone="good">moving<//>`}</td>
      ${against((traffic?.tps ?? 0) / tps, `${traffic ? number(traffic.tps) : "idle,"} of ${number(tps)} tps`)}
      <td>${duration(traffic?.p99_seconds)}</td>
      ${against(used_bytes / size_bytes, `${size(used_bytes)} of ${size(size_bytes)}`)}
      <td>${partitions}</td>
    </tr>`;
}
