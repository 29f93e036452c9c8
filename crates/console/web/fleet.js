// The fleet: how it is packed, what that saves, what is moving, and why.

import { useLive } from "./api.js";
import { Timeline } from "./charts.js";
import { duration, number, sentence, size, time } from "./format.js";
import { html } from "./libraries.js";
import { Packing } from "./packing.js";
import { Badge, Card, DatabaseLink, Failure, Figure, Quiet, width } from "./parts.js";

/** The nodes' own status needs no directory, so they are drawn even when nothing else can be. */
export function FleetPage() {
  const [status, overview, autopilot] = [
    useLive("fleet"),
    useLive("overview"),
    useLive("fleet/autopilot"),
  ];
  const [fleet, nodes] = [overview.value, status.value];
  return html`
    <h1>Fleet</h1>
    <${Failure} error=${status.error ?? overview.error} />
    ${fleet && nodes && html`<${Figures} fleet=${fleet} status=${nodes} />`}
    ${nodes && html`<${Packing} nodes=${nodes.nodes} packings=${fleet?.nodes ?? []} />`}
    ${
      fleet &&
      nodes &&
      html`
      <div class="columns">
        <${Card} title="Transactions a second" note="Of all databases, over the last ten minutes">
          <${Timeline} label="The fleet's rate" periods=${fleet.history} format=${number}
            lines=${{ committed: (traffic) => traffic?.tps ?? 0 }} />
        <//>
        <${Savings} fleet=${fleet} inUse=${nodes.nodes_in_use} />
        <${Decisions} autopilot=${autopilot.value} />
        <${Moves} moves=${fleet.moves} running=${fleet.moves_running} />
      </div>`
    }`;
}

function Figures({ fleet, status: { nodes, nodes_in_use } }) {
  const traffic = fleet.history.at(-1)?.traffic;
  const saved = fleet.bounds && Math.max(fleet.bounds.by_declared_sizes - nodes_in_use, 0);
  return html`
    <div class="figures">
      <${Figure} label="Nodes in use" value=${number(nodes_in_use)} note="of ${number(nodes.length)}" />
      <${Figure} label="Nodes saved" value=${number(saved)} note="against declared sizes" />
      <${Figure} label="Databases" value=${number(fleet.databases)} note="${number(fleet.databases_active)} active" />
      <${Figure} label="Rate" value=${number(traffic?.tps ?? 0)} note="tps, p99 ${duration(traffic?.p99_seconds)}" />
    </div>`;
}

function Savings({ fleet: { bounds, declared_bytes, declared_tps, used_bytes }, inUse }) {
  const ways = [
    [`Reserving the declared ${size(declared_bytes)}`, bounds?.by_declared_sizes],
    [`Reserving the declared ${number(declared_tps)} tps`, bounds?.by_declared_rates],
    ["Packed as it is now", inUse, "ours"],
    ["The least that any plan needs", bounds?.at_least],
  ];
  const most = Math.max(...ways.map(([, nodes]) => nodes ?? 0));
  const way = ([label, nodes, kind = "others"]) => html`
    <div class="way">
      <span>${label}</span>
      <div class="bar bare"><i class=${kind} style=${width(nodes / most)} /></div>
      <span class="amount">${number(nodes)}</span>
    </div>`;
  return html`
    <${Card} title="Nodes needed" note="Databases hold ${size(used_bytes)}, and are packed by what they use">
      ${ways.map(way)}
    <//>`;
}

function Decisions({ autopilot }) {
  const state =
    autopilot &&
    html`<${Badge} tone=${autopilot.on ? "good" : "warm"}>${autopilot.on ? "on" : "off"}<//>`;
  const decision = ({ unix_seconds, action, reason }) => html`
    <li><time>${time(unix_seconds)}</time><p><b>${sentence(action)}</b>, since ${reason}</p></li>`;
  const decisions = autopilot?.decisions.toReversed() ?? [];
  return html`
    <${Card} title="Autopilot" note="Its latest decisions, and its reasons" aside=${state}>
      ${decisions.length > 0 ? html`<ol class="log">${decisions.map(decision)}</ol>` : html`<${Quiet}>It has had nothing to decide.<//>`}
    <//>`;
}

function Moves({ moves, running }) {
  const move = (it) => html`<li><${DatabaseLink} name=${it.database} /><p>${describe(it)}</p></li>`;
  return html`
    <${Card} title="Moves" note="Databases stay in use while they move"
      aside=${running > 0 && html`<${Badge} tone="good">${number(running)} under way<//>`}>
      ${running > 0 ? html`<ol class="log">${moves.map(move)}</ol>` : html`<${Quiet}>Nothing is moving.<//>`}
    <//>`;
}

function describe({ partition, from, to, leader }) {
  if (partition === null) return "Rows are moving to a new layout";
  const [left, joined] = [
    from.filter((it) => !to.includes(it)),
    to.filter((it) => !from.includes(it)),
  ];
  const nodes = (names) => `${names.length === 1 ? "node" : "nodes"} ${names.join(", ")}`;
  const steps = [
    left.length > 0 && `leaves ${nodes(left)}`,
    joined.length > 0 && `goes to ${nodes(joined)}`,
    leader !== null && `will be led from node ${leader}`,
  ];
  return `Partition ${partition} ${new Intl.ListFormat("en-GB").format(steps.filter(Boolean))}`;
}
