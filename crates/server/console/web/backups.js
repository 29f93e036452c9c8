// Going back: a database's backups, restoring and rewinding it, and bringing a dropped one back.

import { call, databasePath, useLive } from "./api.js";
import { Field, Form, Modal, NewUrl, useRequestKey } from "./dialogs.js";
import { dateAndTime, size } from "./format.js";
import { html, useEffect, useState } from "./libraries.js";
import { Badge, Card, Clipped, Failure, Quiet, Table, pageOf } from "./parts.js";

const DROPPED_MILLISECONDS = 10_000;
/** Each listing is some requests to the backup store. */
const BACKUPS_MILLISECONDS = 15_000;

export function Backups({ database, stamp, open }) {
  const { name, id, backing_up, failure } = database;
  const pace = { every: BACKUPS_MILLISECONDS, stamp: `${id} ${backing_up}` };
  const { value: own, error } = useLive(databasePath(name, "/backups"), pace);
  const { value: earlier = [] } = useLive(databasePath(name, "/backups?earlier=true"), pace);
  const isEarlier = (backup) => earlier.some((it) => it.name === backup.name);
  const backups = own && [...own.filter((it) => !isEarlier(it)), ...earlier];
  const { value: rewinds } = useLive(`search?name=${name}.rewinding`, { stamp });
  const rewind = rewinds?.databases.find((it) => it.database.name === `${name}.rewinding`);
  // A rewind has ended when the database has the id of its restore.
  const [rewindId, setRewindId] = useState(null);
  useEffect(() => void (rewind && setRewindId(rewind.database.id)), [rewind?.database.id]);
  const offer = (it) => {
    if (it.flaw) return html`<${Badge} tone="bad">damaged<//>`;
    if (isEarlier(it)) return html`<${Badge}>before a rewind<//>`;
    return html`
      <button onClick=${() => open(RestoreDialog, { database, backup: it })}>Restore</button>`;
  };
  const row = (it) => html`
    <tr key=${it.name}>
      <td>${dateAndTime(it.unix_seconds)}</td>
      <td>${size(it.used_bytes)}</td>
      <td>${size(it.stored_bytes)}</td>
      <td title=${it.flaw}>${offer(it)}</td>
    </tr>`;
  const buttons = html`
    <div>
      ${rewindId === id && !rewind && html`<${Badge} tone="good">The rewind has ended<//>`}
      ${
        rewind &&
        html`<a href=${pageOf(rewind.database.name)}>
        ${rewind.database.failure ? "A rewind has failed" : "A rewind is under way"}</a>`
      }
      ${" "}<button onClick=${() => open(RestoreDialog, { database })}>Restore a moment</button>
      ${" "}<button onClick=${() => open(RewindDialog, { database, onBegun: setRewindId })}>
        Rewind</button>
    </div>`;
  return html`
    <${Card} title="Backups" note="With a schedule, any moment since the oldest can be restored"
      aside=${buttons}>
      <${Failure} error=${error ?? (failure && new Error(failure))} />
      ${backups?.length === 0 && html`<${Quiet}>There are none yet.<//>`}
      ${
        backups?.length > 0 &&
        html`<${Table} headings=${["Taken", "Rows", "Stored", ""]}>${backups.map(row)}<//>`
      }
    <//>`;
}

const MomentField = () => html`
  <${Field} name="moment" label="Moment" type="datetime-local" step="1"
    hint="In your time zone, ${Intl.DateTimeFormat().resolvedOptions().timeZone}" />`;

function RestoreDialog({ database: { name, id, customer }, backup, onClose }) {
  const [[created, setCreated], key] = [useState(null), useRequestKey()];
  async function restore(fields) {
    const source = backup
      ? { from: `${name}/${backup.name}` }
      : { from: name, at: new Date(fields.moment).toISOString() };
    const body = { name: fields.name, customer, ...source };
    setCreated(await call("POST", "restores", { id, body, headers: { "Idempotency-Key": key } }));
  }
  async function open() {
    location.hash = pageOf(created.name);
    onClose();
  }
  const asking = html`
    <${Form} title="Restore ${name}" verb="Restore" act=${restore} onCancel=${onClose}>
      <p>This makes a new database${backup && ` from the backup of ${dateAndTime(backup.unix_seconds)}`},
        and leaves ${name} as it is.</p>
      <${Field} name="name" label="Name" autofocus />
      ${!backup && html`<${MomentField} />`}
    <//>`;
  const telling =
    created &&
    html`
    <${Form} key="told" title="The URL of ${created.name}" verb="Open it" act=${open}>
      <${NewUrl} url=${created.url} />
    <//>`;
  return html`<${Modal} onClose=${onClose}>${telling || asking}<//>`;
}

function RewindDialog({ database: { name, id }, onBegun, onClose }) {
  const headers = { "Idempotency-Key": useRequestKey() };
  async function rewind(fields) {
    if (fields.name !== name) throw new Error("that is not its name");
    const body = { to: new Date(fields.moment).toISOString() };
    const restore = await call("POST", databasePath(name, "/rewind"), { id, body, headers });
    onBegun(restore.id);
    onClose();
  }
  return html`
    <${Modal} onClose=${onClose}>
      <${Form} title="Rewind ${name}" verb="Rewind" tone="primary dangerous"
        act=${rewind} onCancel=${onClose}>
        <p>All that was committed since the moment is undone, and its sessions end. Its URL stays.
          Another rewind can undo this one.</p>
        <${MomentField} />
        <${Field} name="name" label="Type its name to confirm" />
      <//>
    <//>`;
}

export function Dropped({ search }) {
  const { value: all = [] } = useLive("dropped", { every: DROPPED_MILLISECONDS });
  const [error, setError] = useState(null);
  const dropped = all.filter(({ name }) => name.includes(search));
  async function undrop({ name, id }) {
    await call("POST", databasePath(name, "/undrop"), { id }).catch((error) => {
      // The API's own advice is for the command.
      const isTaken = error.status === 409 && error.message.includes("has been taken");
      throw isTaken ? new Error(`another database is called ${name} now; drop that first`) : error;
    });
    location.hash = pageOf(name);
  }
  const row = (it) => html`
    <tr key=${it.id}>
      <td><${Clipped} text=${it.name} /></td>
      <td><${Clipped} text=${it.customer} /></td>
      <td>${size(it.held_bytes)}</td>
      <td>${dateAndTime(it.dropped_unix_seconds)}</td>
      <td>${dateAndTime(it.expires_unix_seconds)}</td>
      <td><button onClick=${() => undrop(it).catch(setError)}>Bring back</button></td>
    </tr>`;
  return (
    dropped.length > 0 &&
    html`
    <${Card} title="Dropped" note="Each comes back with its URL, its passwords and all its rows">
      <${Failure} error=${error} />
      <${Table} headings=${["Name", "Customer", "Rows", "Dropped", "Kept until", ""]}>${dropped.map(row)}<//>
    <//>`
  );
}
