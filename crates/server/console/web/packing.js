// The picture of the packing: a tile for each node, with a bar for each thing that can fill it.

import { hue } from "./charts.js";
import { count, number, percent, size } from "./format.js";
import { html, useRef } from "./libraries.js";
import { Badge, Card, DatabaseLink, Quiet, Swatch, pageOf, width } from "./parts.js";

const NAMED_MAX = 6;

const RESOURCES = [
  { key: "cpu", label: "CPU", format: (cores) => `${number(cores)} cores` },
  { key: "working_set", label: "Working set", format: size },
  { key: "log", label: "Log to knee", format: (bytes) => `${size(bytes)}/s` },
];

export function Packing({ nodes, packings }) {
  const colours = useColours(packings);
  const isSpare = (node) => node.replicas === 0 && node.answers;
  const spare = nodes.filter(isSpare).map((node) => node.id);
  const tile = (node) => {
    const packing = packings.find((it) => it.node === String(node.id));
    return html`<${Tile} key=${node.id} node=${node} packing=${packing} colours=${colours} />`;
  };
  const key = ([name, colour]) => html`
    <li><${Swatch} colour=${colour} /><${DatabaseLink} name=${name} /></li>`;
  const spares =
    spare.length > 0 &&
    html`
    <div class="tile spare">
      <h3>${count(spare.length, "spare node")}</h3>
      <p>Empty, and can be switched off: ${spare.join(", ")}</p>
    </div>`;
  return html`
    <${Card} title="Packing" note="What fills each node now, and how full it gets at its peak">
      <div class="tiles">
        ${nodes.filter((node) => !isSpare(node)).map(tile)}
        ${spares}
      </div>
      <ul class="legend">
        ${[...colours].map(key)}
        <li><${Swatch} colour="var(--others)" />all others</li>
        <li><${Swatch} colour="var(--peak)" />peak</li>
      </ul>
    <//>`;
}

/** The heaviest tenants get colours of their own, and keep them while they stay heaviest. */
function useColours(packings) {
  const weights = new Map();
  for (const { limit, largest } of packings.flatMap((it) => RESOURCES.map(({ key }) => it[key]))) {
    for (const { database, amount } of largest) {
      weights.set(database, (weights.get(database) ?? 0) + amount / limit);
    }
  }
  const named = [...weights.keys()]
    .sort((a, b) => weights.get(b) - weights.get(a))
    .slice(0, NAMED_MAX);
  const seats = useRef(Array(NAMED_MAX).fill(null));
  const newcomers = named.filter((name) => !seats.current.includes(name));
  seats.current = seats.current.map((name) => (named.includes(name) ? name : newcomers.shift()));
  return new Map(seats.current.map((name, seat) => [name, hue(seat)]).filter(([name]) => name));
}

function Tile({ node, packing, colours }) {
  const bar = (it) => html`<${Filling} ...${it} filling=${packing[it.key]} colours=${colours} />`;
  const absence = node.answers ? "Not measured" : "It does not answer";
  const behind = html`
    <span title="Waiting for ${node.waiting_for}"><${Badge}>catching up<//></span>`;
  return html`
    <div class="tile" role="group" aria-label="Node ${node.id}">
      <header>
        <h3>Node ${node.id}</h3>
        ${node.answers ? !node.up && behind : html`<${Badge} tone="bad">down<//>`}
        ${node.draining && html`<${Badge} tone="warm">draining<//>`}
        ${node.zone && html`<${Badge}>${node.zone}<//>`}
      </header>
      <p>${count(node.replicas, "replica")}, leading ${number(node.leaders)}</p>
      ${packing && node.answers ? RESOURCES.map(bar) : html`<${Quiet}>${absence}<//>`}
      ${packing?.shortage && html`<p class="shortage">Short of ${packing.shortage}</p>`}
    </div>`;
}

function Filling({ label, format, filling: { limit, now, peak, largest }, colours }) {
  const named = largest.filter(({ database }) => colours.has(database));
  const rest = named.reduce((rest, { amount }) => rest - amount, now);
  const portion = ({ database, amount }) => html`
    <a key=${database} href=${pageOf(database)} tabindex="-1" title="${database}: ${format(amount)}"
       style=${{ ...width(amount / limit), background: colours.get(database) }} />`;
  return html`
    <div class="filling" title="${format(now)} of ${format(limit)}; ${format(peak)} at its peak">
      <span>${label}</span>
      <div class="bar">
        ${named.map(portion)}
        <i key="others" class="others" style=${width(rest / limit)} />
        <i key="peak" class="peak" style=${width((Math.min(peak, limit) - now) / limit)} />
      </div>
      <span class="amount">${percent(now / limit)}</span>
    </div>`;
}
