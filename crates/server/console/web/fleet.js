// The fleet: how it is packed, what that saves, what is moving, and why.

import { useLive } from "./api.js";
import { Timeline } from "./charts.js";
import { duration, number, sentence, size, time } from "./format.js";
import { html, useState } from "./libraries.js";
import { Packing } from "./packing.js";
import { Badge, Card, Choices, DatabaseLink, Failure, Figure, Log, Stale, width } from "./parts.js";

/** One cell at a time. Its nodes' status needs no directory, so they are drawn whatever happens. */
export function FleetPage() {
  const [cell, setCell] = useState(0);
  const { value: status, error } = useLive("fleet");
  const cellOf = (node) => node.cell ?? 0;
  const cells = [...new Set(status?.nodes.map(cellOf))].sort((a, b) => a - b);
  const choices = cells.map((it) => [it, `Cell ${it}`]);
  const nodes = status?.nodes.filter((node) => cellOf(node) === cell);
  return html`
    <div class="heading">
      <h1>Fleet</h1>
      <${Choices} choices=${choices} chosen=${cell} onChoose=${setCell} />
    </div>
    <${Failure} error=${error} />
    ${status?.alerts?.map((message) => html`<${Failure} error=${{ message }} />`)}
    ${nodes && html`<${Cell} key=${cell} cell=${cell} nodes=${nodes} />`}`;
}

function Cell({ cell, nodes }) {
  const { value: fleet, error, staleSince } = useLive(`overview?cell=${cell}`);
  const inUse = nodes.filter((node) => node.replicas > 0).length;
  const cards =
    fleet &&
    html`
    <div class="columns">
      <${Card} title="Transactions a second" note="Of all databases, over the last ten minutes">
        <${Timeline} label="The fleet's rate" periods=${fleet.history} format=${number}
          lines=${{ committed: (traffic) => traffic?.tps ?? 0 }} />
      <//>
      <${Savings} fleet=${fleet} inUse=${inUse} />
      <${Decisions} />
      <${Moves} moves=${fleet.moves} running=${fleet.moves_running} />
    </div>`;
  return html`
    <${Failure} error=${error} />
    <${Stale} since=${staleSince} />
    ${fleet && html`<${Figures} fleet=${fleet} inUse=${inUse} all=${nodes.length} />`}
    <${Packing} nodes=${nodes} packings=${fleet?.nodes ?? []} />
    ${cards}`;
}

function Figures({ fleet, inUse, all }) {
  const traffic = fleet.history.at(-1)?.traffic;
  const measured = (value) => number(fleet.history.length > 0 ? value : null);
  const saved = fleet.bounds && Math.max(fleet.bounds.by_declared_sizes - inUse, 0);
  return html`
    <div class="figures">
      <${Figure} label="Nodes in use" value=${number(inUse)} note="of ${number(all)}" />
      <${Figure} label="Nodes saved" value=${number(saved)} note="against declared sizes" />
      <${Figure} label="Databases" value=${number(fleet.databases)}
        note="with ${measured(fleet.databases_active)} active" />
      <${Figure} label="Rate" value=${measured(traffic?.tps ?? 0)}
        note=${traffic ? `tps, p99 ${duration(traffic.p99_seconds)}` : "tps"} />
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
    <${Card} title="Nodes needed"
      note="Databases hold ${size(used_bytes || null)}, and are packed by what they use">
      ${ways.map(way)}
    <//>`;
}

function Decisions() {
  const { value: autopilot } = useLive("fleet/autopilot");
  const state =
    autopilot &&
    html`<${Badge} tone=${autopilot.on ? "good" : "warm"}>${autopilot.on ? "on" : "off"}<//>`;
  const decision = ({ unix_seconds, action, reason }) => html`
    <li><time>${time(unix_seconds)}</time><p><b>${sentence(action)}</b>, since ${reason}</p></li>`;
  const decisions = autopilot?.decisions.toReversed() ?? [];
  return html`
    <${Card} title="Autopilot" note="Its latest decisions, and its reasons" aside=${state}>
      <${Log} entries=${decisions.map(decision)} otherwise="It has had nothing to decide." />
    <//>`;
}

function Moves({ moves, running }) {
  const move = (it) => html`<li><${DatabaseLink} name=${it.database} /><p>${describe(it)}</p></li>`;
  return html`
    <${Card} title="Moves" note="Databases stay in use while they move"
      aside=${running > 0 && html`<${Badge} tone="good">${number(running)} under way<//>`}>
      <${Log} entries=${moves.map(move)} otherwise="Nothing is moving." />
    <//>`;
}

function describe({ partition, from, to, leader }) {
  if (partition === null) return "Its rows, to a new layout";
  const nodes = (names) =>
    names.toSorted(new Intl.Collator("en", { numeric: true }).compare).join(", ");
  if (nodes(from) === nodes(to)) return `The lead of partition ${partition}, to node ${leader}`;
  return `Partition ${partition}, from nodes ${nodes(from)} to ${nodes(to)}`;
}
