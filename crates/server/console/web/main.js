// The frame around every page. The address after the # says which page is shown.

import { session } from "./api.js";
import { DatabasePage } from "./database.js";
import { DatabasesPage } from "./databases.js";
import { CreateDialog, SignIn, isDialogIrreplaceable } from "./dialogs.js";
import { FleetPage } from "./fleet.js";
import { html, render, useEffect, useState } from "./libraries.js";

function Console({ section, name, isOperator }) {
  const [search, setSearch] = useState("");
  const [isCreating, setCreating] = useState(false);
  const isListing = section === "databases" && !name;
  useEffect(() => void (isListing || setSearch("")), [isListing]);
  function find(event) {
    setSearch(event.target.value);
    location.hash = "#/databases";
  }
  const tab = (to, label) =>
    html`<a href="#/${to}" aria-current=${section === to && "page"}>${label}</a>`;
  const page =
    section !== "databases"
      ? html`<${FleetPage} />`
      : name
        ? html`<${DatabasePage} key=${name} name=${name} isOperator=${isOperator} />`
        : html`<${DatabasesPage} search=${search.trim()} />`;
  return html`
    <header class="top">
      <a class="brand" href="#/"><img src="./rook.svg" alt="" />Rookery</a>
      <nav>${isOperator && tab("", "Fleet")}${tab("databases", "Databases")}</nav>
      <input type="search" placeholder="Find a database" aria-label="Find a database"
        value=${search} onInput=${find} />
      <button class="primary" onClick=${() => setCreating(true)}>New database</button>
      <button class="plain" onClick=${() => session.set(null)}>Sign out</button>
    </header>
    <main>${page}</main>
    ${isCreating && html`<${CreateDialog} onClose=${() => setCreating(false)} />`}`;
}

/** Unlike `decodeURIComponent`, it leaves a stray % as it is. */
const decoded = (text) => new URLSearchParams(`=${text}`).get("");

function show() {
  const [, wanted = "", name] = location.hash.split("/").map(decoded);
  const { token, isOperator } = session.get() ?? {};
  const place = { section: isOperator ? wanted : "databases", name, isOperator };
  document.title = name ? `${name} · Rookery` : "Rookery";
  render(token ? html`<${Console} ...${place} />` : html`<${SignIn} />`, document.body);
}

// The page that is asked for, as by Back, waits until such a dialog has been closed.
addEventListener("hashchange", () => isDialogIrreplaceable() || show());
addEventListener("dialogclose", () => isDialogIrreplaceable() || show());
addEventListener("beforeunload", (event) => isDialogIrreplaceable() && event.preventDefault());
addEventListener("sessionchange", show);
show();
