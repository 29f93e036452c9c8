// The list of databases. The server does the searching, so the page is as quick with any number.

import { useLive } from "./api.js";
import { Dropped } from "./backups.js";
import { count, duration, number, size } from "./format.js";
import { html, useRef } from "./libraries.js";
import {
  Badge,
  Clipped,
  DatabaseLink,
  Doings,
  Failure,
  Gauge,
  Quiet,
  Stale,
  Table,
} from "./parts.js";

const HEADINGS = [
  "Name",
  "Customer",
  "Transactions a second, of its target",
  "p99",
  "Used, of its size",
  "Partitions",
];

export function DatabasesPage({ search }) {
  const path = `search?${new URLSearchParams({ name: search })}`;
  const { value: found, error, staleSince } = useLive(path);
  const absence = search ? `No name has “${search}” in it.` : "There are none yet.";
  return html`
    <h1>Databases <small>${found && summary(found)}</small></h1>
    <${Failure} error=${error ?? gap(found?.cells_not_heard)} />
    <${Stale} since=${staleSince} />
    ${found?.count === 0 && html`<section class="card"><${Quiet}>${absence}<//></section>`}
    ${found?.count > 0 && html`<${List} ...${found} />`}
    <${Dropped} search=${search} />`;
}

function gap(cells) {
  return (
    cells?.length > 0 &&
    new Error(`those in cell ${cells.join(" and ")} are missing, for want of an answer`)
  );
}

function summary({ count: all, databases }) {
  const shown = all > databases.length ? `, the busiest ${databases.length} shown` : "";
  return count(all, "database") + shown;
}

/** The busiest come first, but rows do not trade places under the pointer. */
function List({ databases: glances, ...marks }) {
  const [card, order] = [useRef(), useRef([])];
  const place = ({ database }) => order.current.indexOf(database.name) + 1 || Number.MAX_VALUE;
  const isAimedAt = card.current?.matches(":hover");
  const shown = isAimedAt ? glances.toSorted((a, b) => place(a) - place(b)) : glances;
  order.current = shown.map(({ database }) => database.name);
  return html`
    <section class="card" ref=${card}>
      <${Table} headings=${HEADINGS}>${shown.map((it) => row(it, marks))}<//>
    </section>`;
}

function row({ database, traffic, used_bytes, partitions }, { suspended, unmeasured = [] }) {
  const rate = traffic?.tps ?? (unmeasured.includes(database.id) ? null : 0);
  const against = (used, limit, format) => html`
    <div class="against">
      <${Gauge} share=${used / limit} />${format(used)} of ${format(limit)}
    </div>`;
  return html`
    <tr key=${database.name}>
      <td><${Clipped} text=${database.name}><${DatabaseLink} name=${database.name} /><//>
        ${" "}<${Doings} database=${database} />
        ${suspended.includes(database.id) && html`<${Badge} tone="bad">suspended<//>`}</td>
      <td><${Clipped} text=${database.customer} /></td>
      <td>${against(rate, database.tps, number)}</td>
      <td>${duration(traffic?.p99_seconds)}</td>
      <td>${against(used_bytes || null, database.size_bytes, size)}</td>
      <td>${partitions}</td>
    </tr>`;
}
