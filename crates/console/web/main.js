// The frame around every page. The address after the # says which page is shown.

import { token } from "./api.js";
import { DatabasePage } from "./database.js";
import { DatabasesPage } from "./databases.js";
import { CreateDialog, SignIn } from "./dialogs.js";
import { FleetPage } from "./fleet.js";
import { html, render, useState } from "./libraries.js";

function Console({ section, name }) {
  const [search, setSearch] = useState("");
  const [isCreating, setCreating] = useState(false);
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
        ? html`<${DatabasePage} key=${name} name=${name} />`
        : html`<${DatabasesPage} search=${search.trim()} />`;
  return html`
    <header class="top">
      <a class="brand" href="#/"><img src="./rook.svg" alt="" />Rookery</a>
      <nav>${tab("", "Fleet")}${tab("databases", "Databases")}</nav>
      <input type="search" placeholder="Find a database" aria-label="Find a database" value=${search} onInput=${find} />
      <button class="primary" onClick=${() => setCreating(true)}>New database</button>
      <button class="plain" onClick=${() => token.set(null)}>Sign out</button>
    </header>
    <main>${page}</main>
    ${isCreating && html`<${CreateDialog} onClose=${() => setCreating(false)} />`}`;
}

function show() {
  const [, section = "", name] = location.hash.split("/").map(decodeURIComponent);
  document.title = name ? `${name} · Rookery` : "Rookery";
  render(
    token.get() ? html`<${Console} section=${section} name=${name} />` : html`<${SignIn} />`,
    document.body,
  );
}

addEventListener("hashchange", show);
addEventListener("tokenchange", show);
show();
