// Calls to the API, and keeping a page's facts fresh.

import { useEffect, useState } from "./libraries.js";

const LIVE_MILLISECONDS = 2000;
const OVERDUE_MILLISECONDS = 5000;
/** Longer than a node takes to give up on the directory, so that it can say why. */
const PATIENCE_MILLISECONDS = 30_000;

/**
 * `{ token, isOperator }`, or `{ isRevoked }` once that token is refused. It lasts as long as the tab.
 * Unlike a cookie, no other site can use it.
 */
export const session = {
  get: () => JSON.parse(sessionStorage.getItem("session")),
  set(value) {
    sessionStorage.setItem("session", JSON.stringify(value));
    dispatchEvent(new Event("sessionchange"));
  },
};

export const databasePath = (name, rest = "") => `databases/${encodeURIComponent(name)}${rest}`;

/**
 * Throws the API's own line on failure, with the `status` if there was one. A change to a database
 * gives the `id` that its user was shown, so that it reaches no later one of that name.
 */
export async function call(method, path, { body, headers, id, token = session.get()?.token } = {}) {
  if (id || (method !== "GET" && path.startsWith("databases/"))) {
    headers = { "If-Match": `"${id}"`, ...headers };
  }
  const response = await fetch(`/v1/${path}`, {
    method,
    headers: { Authorization: `Bearer ${token}`, ...headers },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(PATIENCE_MILLISECONDS),
  }).catch(() => Promise.reject(new Error("the cluster does not answer")));
  if (response.ok) return response.json();
  if (response.status === 401 && token === session.get()?.token) session.set({ isRevoked: true });
  const { error } = await response.json().catch(() => ({ error: response.statusText }));
  throw Object.assign(new Error(error), { status: response.status });
}

/**
 * What `path` answers: asked for `every` so often while the tab is in view, and at once when
 * `stamp` changes. After a failure the last answer stays, beside the error, and it is asked again.
 * Then, and while an answer is overdue, `staleSince` says when the last one came.
 */
export function useLive(path, { every = LIVE_MILLISECONDS, stamp } = {}) {
  const [state, setState] = useState({});
  useEffect(() => {
    let [timer, isOver] = [null, false];
    async function refresh() {
      const ask = () => call("GET", path).then((value) => ({ value, error: null, at: Date.now() }));
      const date = () => isOver || setState((state) => ({ ...state, staleSince: state.at }));
      const overdue = setTimeout(date, OVERDUE_MILLISECONDS);
      const news = document.hidden ? {} : await ask().catch((error) => ({ error }));
      clearTimeout(overdue);
      if (isOver) return;
      setState((state) => ({ ...state, ...news, staleSince: news.error && state.at }));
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
