// Everything that changes something: signing in, and creating, resizing and dropping a database.

import { call, databasePath, token } from "./api.js";
import { parseSize, size } from "./format.js";
import { html, useEffect, useMemo, useRef, useState } from "./libraries.js";
import { Copyable, Failure, pageOf } from "./parts.js";

/** Stays open, with the reason, if `act` fails. `act` is given the fields by name. */
function Form({ title, verb, tone = "primary", act, onCancel, children }) {
  const [{ isBusy, error }, setState] = useState({});
  async function submit(event) {
    event.preventDefault();
    setState({ isBusy: true });
    const fields = Object.fromEntries(new FormData(event.target));
    setState(
      await act(fields).then(
        () => ({}),
        (error) => ({ error }),
      ),
    );
  }
  return html`
    <form onSubmit=${submit}>
      <h2>${title}</h2>
      ${children}
      <${Failure} error=${error} />
      <footer>
        ${onCancel && html`<button type="button" onClick=${onCancel}>Cancel</button>`}
        <button class=${tone} disabled=${isBusy}>${verb}</button>
      </footer>
    </form>`;
}

function Modal({ onClose, children }) {
  const dialog = useRef();
  useEffect(() => dialog.current.showModal(), []);
  return html`<dialog ref=${dialog} onClose=${onClose}>${children}</dialog>`;
}

const Field = ({ label, hint, ...input }) => html`
  <label>${label}<input required autocomplete="off" ...${input} /></label>
  ${hint && html`<p class="hint">${hint}</p>`}`;

const QuotaFields = ({ size_bytes, tps }) => html`
  <${Field} name="size" label="Size" defaultValue=${size(size_bytes)} hint="How large it may grow" />
  <${Field} name="tps" label="Transactions a second" type="number" min="1" defaultValue=${tps} hint="The rate that it can count on" />`;

export function SignIn() {
  async function act(fields) {
    const bearer = fields.token.trim();
    await call("GET", "node", { bearer });
    token.set(bearer);
  }
  return html`
    <main class="card sign-in">
      <img src="./rook.svg" alt="" />
      <${Form} title="Sign in to Rookery" verb="Sign in" act=${act}>
        <${Field} name="token" label="Token" type="password" autofocus hint="As printed by rookery init, or by rookery local status" />
      <//>
    </main>`;
}

export function CreateDialog({ onClose }) {
  const [created, setCreated] = useState(null);
  // If the answer is lost, pressing the button again returns the same database and its password.
  const key = useMemo(() => crypto.getRandomValues(new Uint32Array(8)).join("-"), []);
  async function create({ name, size, tps }) {
    const body = { name, size_bytes: parseSize(size), tps: Number(tps) };
    setCreated(await call("POST", "databases", { body, headers: { "Idempotency-Key": key } }));
  }
  async function open() {
    location.hash = pageOf(created.name);
    onClose();
  }
  const asking = html`
    <${Form} title="New database" verb="Create" act=${create} onCancel=${onClose}>
      <${Field} name="name" label="Name" autofocus />
      <${QuotaFields} size_bytes=${10e9} tps=${200} />
    <//>`;
  const telling =
    created &&
    html`
    <${Form} key="told" title="${created.name} is ready" verb="Open it" act=${open}>
      <p>Copy its URL now. It has the password in it, which is not kept and cannot be shown again.</p>
      <${Copyable} label="URL" text=${created.url} />
    <//>`;
  return html`<${Modal} onClose=${onClose}>${telling || asking}<//>`;
}

export function ResizeDialog({ database, onClose }) {
  const before = useRef(database).current;
  async function resize(fields) {
    // The size is shown rounded, and must not be changed by that alone.
    const size_bytes = fields.size === size(before.size_bytes) ? undefined : parseSize(fields.size);
    await call("PATCH", databasePath(before.name), {
      body: { size_bytes, tps: Number(fields.tps) },
    });
    onClose();
  }
  return html`
    <${Modal} onClose=${onClose}>
      <${Form} title="Resize ${before.name}" verb="Resize" act=${resize} onCancel=${onClose}>
        <${QuotaFields} ...${before} />
      <//>
    <//>`;
}

export function DropDialog({ database: { name }, onClose }) {
  async function drop(fields) {
    if (fields.name !== name) throw new Error("that is not its name");
    await call("DELETE", databasePath(name));
    location.hash = "#/databases";
  }
  return html`
    <${Modal} onClose=${onClose}>
      <${Form} title="Drop ${name}" verb="Drop for good" tone="primary dangerous" act=${drop} onCancel=${onClose}>
        <p>All its rows are deleted, and this cannot be undone.</p>
        <${Field} name="name" label="Type its name to confirm" autofocus />
      <//>
    <//>`;
}
