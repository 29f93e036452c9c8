// Calls to the API, and keeping a page's facts fresh.

import { useEffect, useState } from "./libraries.js";

const LIVE_MILLISECONDS = 2000;
/** Longer than a node takes to give up on the directory, so that it can say why. */
const PATIENCE_MILLISECONDS = 30_000;

/** `{ token, isOperator }`, as long as the tab lasts. Unlike a cookie, no other site can use it. */
export const session = {
  get: () => JSON.parse(sessionStorage.getItem("session")),
  set(value) {
    sessionStorage.setItem("session", JSON.stringify(value));
    dispatchEvent(new Event("sessionchange"));
  },
};

export const databasePath = (name, rest = "") => `databases/${encodeURIComponent(name)}${rest}`;

/** Throws the API's own line on failure, with the `status` if there was one. */
export async function call(method, path, { body, headers, token = session.get()?.token } = {}) {
  // A change names the id of its database, so that it reaches no later one, wherever it is held up.
  const [database] = (method !== "GET" && path.match(/^databases\/[^/]+/)) || [];
  if (database && !headers?.["If-Match"]) {
    const { id } = await call("GET", `${database}/state`, { token });
    headers = { "If-Match": `"${id}"`, ...headers };
  }
  const response = await fetch(`/v1/${path}`, {
    method,
    headers: { Authorization: `Bearer ${token}`, ...headers },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(PATIENCE_MILLISECONDS),
  }).catch(() => Promise.reject(new Error("the cluster does not answer")));
  if (response.ok) return response.json();
  if (response.status === 401) session.set(null);
  const { error } = await response.json().catch(() => ({ error: response.statusText }));
  throw Object.assign(new Error(error), { status: response.status });
}

/**
 * What `path` answers: asked for `every` so often while the tab is in view, and at once when
 * `stamp` changes. After a failure the last answer stays, beside the error, and it is asked again.
 */
export function useLive(path, { every = LIVE_MILLISECONDS, stamp } = {}) {
  const [state, setState] = useState({});
  useEffect(() => {
    let [timer, isOver] = [null, false];
    async function refresh() {
      const ask = () => call("GET", path).then((value) => ({ value, error: null }));
      const news = document.hidden ? {} : await ask().catch((error) => ({ error }));
      if (isOver) return;
      setState((state) => ({ ...state, ...news }));
      const pause = news.value ? every : LIVE_MILLISECONDS;
      if (pause < Infinity) timer = setTimeout(refresh, pause);
    }
    refresh();
    return () => {
      isOver = true;
      clearTimeout(timer);
    };
  }, [path, stamp]);
  return state;
}
