// One database: its traffic over time, its graph, its partitions and its month's usage.
//
// Its activity comes from the directory, and is followed live. Its partitions and its graph come
// from the database itself and wake it, so they are asked for only when they may have changed.
// Customers never hear of either.

import { Aborts } from "./aborts.js";
import { databasePath, useLive } from "./api.js";
import { Backups } from "./backups.js";
import { Graph, Timeline, hue } from "./charts.js";
import {
  DropDialog,
  PasswordDialog,
  ResizeDialog,
  ResumeDialog,
  SuspendDialog,
  useDialog,
} from "./dialogs.js";
import { count, duration, number, percent, size } from "./format.js";
import { html, useState } from "./libraries.js";
import {
  Badge,
  Card,
  Choices,
  Copyable,
  Doings,
  Failure,
  Figure,
  Quiet,
  Stale,
  Swatch,
  Table,
} from "./parts.js";
import { Sessions } from "./sessions.js";

const P99_SECONDS_MAX = 0.05;
const USAGE_MILLISECONDS = 30_000;
const SPANS = Object.entries({ minutes: "10 minutes", day: "Day" });

/** A dialog outlasts its database, since it may have the only copy of a password. */
export function DatabasePage(place) {
  const [dialog, open] = useDialog();
  return html`<${Database} ...${place} stamp=${dialog} open=${open} />${dialog}`;
}

function Database({ name, isOperator, stamp, open }) {
  const {
    value: activity,
    error,
    staleSince,
  } = useLive(databasePath(name, "/activity"), { stamp });
  if (!activity || error?.status === 404)
    return html`<h1>${name}</h1><${Failure} error=${error} />`;
  const { database, traffic } = activity.now;
  const moves = `${database.moves_done} ${database.moves_running}`;
  const isSuspended = activity.suspended;
  const suspension = html`
    <button onClick=${() => open(isSuspended ? ResumeDialog : SuspendDialog, { database })}>
      ${isSuspended ? "Resume" : "Suspend"}
    </button>`;
  // A rewind, or a drop and a creation, gives the name to another database, whose cards start afresh.
  const inside = html`
    <div key=${database.id} class="columns uneven">
      <${GraphCard} name=${name} stamp=${database.moves_done} />
      <div class="stack">
        <${Partitions} name=${name} stamp=${`${moves} ${traffic?.tps}`} />
        <${Usage} name=${name} />
      </div>
    </div>`;
  return html`
    <div class="heading">
      <h1>${name} <small>${database.customer}</small> <${Doings} database=${database} />
        ${isSuspended && html`<${Badge} tone="bad">suspended<//>`}</h1>
      <${Copyable} label="URL, without the password" text=${activity.url} />
      <button onClick=${() => open(PasswordDialog, { database })}>New password</button>
      <button onClick=${() => open(ResizeDialog, { database })}>Resize</button>
      ${isOperator && suspension}
      <button class="dangerous" onClick=${() => open(DropDialog, { database })}>Drop</button>
    </div>
    <${Failure} error=${error} />
    <${Stale} since=${staleSince} />
    <${Figures} ...${activity.now} isMeasured=${activity.minutes.length > 0} />
    <${Traffic} activity=${activity} />
    <${Sessions} key="sessions ${database.id}" name=${name} stamp=${isSuspended} />
    <${Aborts} key="aborts ${database.id}" name=${name} />
    <${Backups} database=${database} stamp=${stamp} open=${open} />
    ${isOperator ? inside : html`<${Usage} key=${database.id} name=${name} />`}`;
}

function Figures({ database: { tps, size_bytes }, traffic, used_bytes, partitions, isMeasured }) {
  const { tps: rate = 0, p50_seconds, p99_seconds, cross_partition_share } = traffic ?? {};
  const silence = isMeasured ? "while idle" : "not measured yet";
  return html`
    <div class="figures">
      <${Figure} label="Rate" value=${number(isMeasured ? rate : null)} note="of ${number(tps)} tps"
        share=${rate / tps} />
      <${Figure} label="Latency" value=${duration(p99_seconds)}
        note=${traffic ? `p99, median ${duration(p50_seconds)}` : silence}
        share=${p99_seconds / P99_SECONDS_MAX} />
      <${Figure} label="Size" value=${size(used_bytes || null)} note="of ${size(size_bytes)}"
        share=${used_bytes / size_bytes} />
      <${Figure} label="Cross-partition" value=${percent(cross_partition_share)}
        note="in ${count(partitions, "partition")}" share=${cross_partition_share ?? 0} />
    </div>`;
}

function Traffic({ activity }) {
  const [span, setSpan] = useState("minutes");
  const chart = (label, options) => html`
    <div>
      <h3>${label}</h3>
      <${Timeline} label=${label} periods=${activity[span]} ...${options} />
    </div>`;
  return html`
    <${Card} title="Traffic"
      note="Committed transactions, each timed from its first statement to its commit"
      aside=${html`<${Choices} choices=${SPANS} chosen=${span} onChoose=${setSpan} />`}>
      <div class="thirds">
        ${chart("Transactions a second", {
          lines: { committed: (traffic) => traffic?.tps ?? 0 },
          goal: { name: "target", value: activity.now.database.tps },
          format: number,
        })}
        ${chart("Latency, p99 and median", {
          lines: {
            p99: (traffic) => traffic?.p99_seconds,
            median: (traffic) => traffic?.p50_seconds,
          },
          goal: { name: "limit", value: P99_SECONDS_MAX },
          format: duration,
        })}
        ${chart("Share that crosses partitions", {
          lines: { crossing: (traffic) => traffic?.cross_partition_share },
          top: 0.1,
          format: percent,
        })}
      </div>
    <//>`;
}

function GraphCard({ name, stamp }) {
  const [draws, setDraws] = useState(0);
  const { value: explained, error } = useLive(databasePath(name, "/explanation"), {
    every: Infinity,
    stamp: `${stamp} ${draws}`,
  });
  const absence = explained ? "No transaction has been traced lately." : "Reading its trace…";
  const picture =
    explained?.graph.rows.length > 0
      ? html`<${Graph} graph=${explained.graph} />`
      : html`<${Quiet}>${absence}<//>`;
  return html`
    <${Card} title="Graph"
      note="A sample of rows, coloured by partition, and joined where a transaction used both"
      aside=${html`<button onClick=${() => setDraws(draws + 1)}>Sample again</button>`}>
      <${Failure} error=${error} />
      ${picture}
      <p class="caption">${explained?.summary}</p>
    <//>`;
}

function Partitions({ name, stamp }) {
  const states = useLive("fleet").value?.nodes.map((node) => node.answers);
  const { value: detail, error } = useLive(databasePath(name), {
    every: Infinity,
    stamp: `${stamp} ${states}`,
  });
  const row = ({ id, leader, replicas, bytes }, index) => html`
    <tr key=${id}>
      <td><${Swatch} colour=${hue(index)} />${id}</td>
      <td>${leader ?? html`<${Badge} tone="bad">none<//>`}</td>
      <td>${replicas.join(", ")}</td>
      <td>${size(bytes)}</td>
    </tr>`;
  return html`
    <${Card} title="Partitions">
      <${Failure} error=${error} />
      <${Table} headings=${["Id", "Leader", "Replicas", "Size"]}>${detail?.partitions.map(row)}<//>
    <//>`;
}

function Usage({ name }) {
  const { value: report } = useLive(databasePath(name, "/usage"), { every: USAGE_MILLISECONDS });
  // Each state from before a rewind has a line of its own.
  const sum = (field) => report.databases.reduce((sum, it) => sum + it.usage[field], 0);
  const facts = report && {
    Transactions: number(sum("transactions")),
    "Log written": size(sum("log_bytes")),
    CPU: duration(sum("cpu_seconds")),
    Stored: `${size(sum("used_byte_hours"))}-hours`,
    "Size asked for": `${size(sum("size_byte_hours"))}-hours`,
  };
  const fact = ([label, value]) => html`<div><dt>${label}</dt><dd>${value}</dd></div>`;
  return html`
    <${Card} title="Usage this month">
      <dl>${Object.entries(facts ?? {}).map(fact)}</dl>
    <//>`;
}
