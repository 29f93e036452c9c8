// Everything that changes something: signing in, and creating, changing and dropping a database.

import { call, databasePath, session } from "./api.js";
import { parseSize, size } from "./format.js";
import { html, useEffect, useMemo, useRef, useState } from "./libraries.js";
import { Copyable, Failure, pageOf } from "./parts.js";

/** Stays open, with the reason, if `act` fails. `act` is given the fields by name. */
export function Form({ title, verb, tone = "primary", act, onCancel, children }) {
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
    <form onSubmit=${submit} aria-busy=${isBusy}>
      <h2>${title}</h2>
      ${children}
      <${Failure} error=${error} />
      <footer>
        ${onCancel && html`<button type="button" disabled=${isBusy} onClick=${onCancel}>Cancel</button>`}
        <button class=${tone} disabled=${isBusy}>${verb}</button>
      </footer>
    </form>`;
}

/** Whether it shows the only copy of a password, or waits for an answer that may have one. */
export const isDialogIrreplaceable = () =>
  document.querySelector("dialog :is(.copyable, [aria-busy=true])") !== null;

/** A call cannot be taken back, so Escape does not close it while one is under way. */
export function Modal({ onClose, children }) {
  const dialog = useRef();
  useEffect(() => {
    dialog.current.showModal();
    return () => setTimeout(() => dispatchEvent(new Event("dialogclose")));
  }, []);
  const close = ({ target }) =>
    target.querySelector("[aria-busy=true]") ? target.showModal() : onClose();
  return html`<dialog ref=${dialog} onClose=${close}>${children}</dialog>`;
}

/** The open dialog, and a way to open one. It keeps the facts with which it was opened. */
export function useDialog() {
  const [dialog, setDialog] = useState(null);
  const onClose = () => setDialog(null);
  const open = (Dialog, facts) => setDialog(html`<${Dialog} ...${facts} onClose=${onClose} />`);
  return [dialog, open];
}

export const Field = ({ label, hint, ...input }) => html`
  <label>${label}<input required autocomplete="off" ...${input} /></label>
  ${hint && html`<p class="hint">${hint}</p>`}`;

const QuotaFields = ({ size_bytes, tps, onInput }) => html`
  <${Field} name="size" label="Size" defaultValue=${size(size_bytes)} onInput=${onInput}
    hint="How large it may grow" />
  <${Field} name="tps" label="Transactions a second" type="number" min="1" max=${2 ** 32 - 1}
    defaultValue=${tps} onInput=${onInput} hint="The rate that it can count on" />`;

const CustomerField = () => html`
  <${Field} name="customer" label="Customer" required=${false}
    hint="Whose tokens will reach it. Without one, only operators' do" />`;

export const NewUrl = ({ url }) => html`
  <p>Copy it now. The password in it is not kept, and cannot be shown again.</p>
  <${Copyable} label="URL" text=${url} />`;

/** If the answer is lost, pressing the button again returns the same database and its password. */
export const useRequestKey = () =>
  useMemo(() => crypto.getRandomValues(new Uint32Array(8)).join("-"), []);

export function SignIn() {
  async function act(fields) {
    const token = fields.token.trim();
    if (/[^!-~]/.test(token)) throw new Error("a token has no spaces, quotes or accents");
    const refusal = await call("GET", "node", { token }).then(
      () => null,
      (error) => error,
    );
    if (refusal && refusal.status !== 403) throw refusal;
    // The token for metrics opens that call, and not this one.
    if (!refusal) await call("GET", "fleet", { token });
    session.set({ token, isOperator: !refusal });
  }
  const revocation =
    session.get()?.isRevoked && new Error("your token has been revoked or replaced; use another");
  return html`
    <main class="card sign-in">
      <img src="./rook.svg" alt="" />
      <${Form} title="Sign in to Rookery" verb="Sign in" act=${act}>
        <${Failure} error=${revocation} />
        <${Field} name="token" label="Token" type="password" autofocus
          hint="An operator's, as rookery init printed it, or a customer's" />
      <//>
    </main>`;
}

export function CreateDialog({ onClose }) {
  const [created, setCreated] = useState(null);
  const key = useRequestKey();
  async function create({ name, size, tps, customer }) {
    const body = {
      name,
      size_bytes: parseSize(size),
      tps: Number(tps),
      customer: customer || null,
    };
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
      ${session.get().isOperator && html`<${CustomerField} />`}
    <//>`;
  const telling =
    created &&
    html`
    <${Form} key="told" title="The URL of ${created.name}" verb="Open it" act=${open}>
      <${NewUrl} url=${created.url} />
    <//>`;
  return html`<${Modal} onClose=${onClose}>${telling || asking}<//>`;
}

export function PasswordDialog({ database: { name, id }, onClose }) {
  const [made, setMade] = useState(null);
  const make = async () => setMade(await call("POST", databasePath(name, "/passwords"), { id }));
  const asking = html`
    <${Form} title="A new password for ${name}" verb="Make one" act=${make} onCancel=${onClose}>
      <p>The present one works too, until <code>rookery db password ${name} --retire</code>.</p>
    <//>`;
  const telling =
    made &&
    html`
    <${Form} key="told" title="The new URL of ${name}" verb="Done" act=${async () => onClose()}>
      <${NewUrl} url=${made.url} />
    <//>`;
  return html`<${Modal} onClose=${onClose}>${telling || asking}<//>`;
}

export function ResizeDialog({ database: before, onClose }) {
  // A field that was left alone is not sent: it may be rounded, or have been changed elsewhere.
  const typed = useRef(new Set()).current;
  async function resize(fields) {
    const size_bytes = typed.has("size") ? parseSize(fields.size) : undefined;
    const tps = typed.has("tps") ? Number(fields.tps) : undefined;
    await call("PATCH", databasePath(before.name), { id: before.id, body: { size_bytes, tps } });
    onClose();
  }
  return html`
    <${Modal} onClose=${onClose}>
      <${Form} title="Resize ${before.name}" verb="Resize" act=${resize} onCancel=${onClose}>
        <${QuotaFields} ...${before} onInput=${({ target }) => typed.add(target.name)} />
      <//>
    <//>`;
}

function consequenceOfDrop({ name, restoring }) {
  const [, rewound] = name.match(/^(.*)\.rewinding$/) ?? [];
  if (rewound) return `This calls the rewind off, and leaves ${rewound} as it is.`;
  if (restoring) return "It is not restored yet, so it is erased now, and cannot be brought back.";
  return `Its sessions end now, and its rows are erased in a day.
    Until then it can be brought back from the list of databases.`;
}

export function DropDialog({ database, onClose }) {
  const { name, id } = database;
  async function drop(fields) {
    if (fields.name !== name) throw new Error("that is not its name");
    await call("DELETE", databasePath(name), { id });
    location.hash = "#/databases";
    onClose();
  }
  return html`
    <${Modal} onClose=${onClose}>
      <${Form} title="Drop ${name}" verb="Drop" tone="primary dangerous"
        act=${drop} onCancel=${onClose}>
        <p>${consequenceOfDrop(database)}</p>
        <${Field} name="name" label="Type its name to confirm" autofocus />
      <//>
    <//>`;
}

function SuspensionDialog({ database: { name, id }, verb, method, tone, onClose, children }) {
  async function act() {
    const { cells_not_told: cells = [] } = await call(method, databasePath(name, "/suspension"), {
      id,
    });
    if (cells.length > 0) {
      throw new Error(`This is recorded, but has yet to reach cell ${cells.join(" and cell ")}`);
    }
    onClose();
  }
  return html`
    <${Modal} onClose=${onClose}>
      <${Form} title="${verb} ${name}" verb=${verb} tone=${tone} act=${act} onCancel=${onClose}>
        <p>${children}</p>
      <//>
    <//>`;
}

export const SuspendDialog = ({ database, onClose }) => html`
  <${SuspensionDialog} database=${database} verb="Suspend" method="PUT" tone="primary dangerous"
    onClose=${onClose}>
    Its sessions are ended, and new ones are refused until it is resumed. Its rows stay.
  <//>`;

export const ResumeDialog = ({ database, onClose }) => html`
  <${SuspensionDialog} database=${database} verb="Resume" method="DELETE" onClose=${onClose}>
    Its clients can connect again.
  <//>`;
