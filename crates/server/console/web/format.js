// Numbers as people read them. Whatever is missing is a dash.

const UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];
const BINARY_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];

const orDash = (format) => (value) => (value == null ? "–" : format(value));
const digits = (value, most) => value.toLocaleString("en", { maximumSignificantDigits: most });

export const number = orDash((it) =>
  it < 10 ? digits(it, 2) : Math.round(it).toLocaleString("en"),
);
export const percent = orDash((share) => `${number(Math.round(share * 1000) / 10 || 0)}%`);
export const duration = orDash((it) => (it < 1 ? `${number(it * 1000)} ms` : `${number(it)} s`));
export const count = (amount, noun) => `${number(amount)} ${noun}${amount === 1 ? "" : "s"}`;
export const time = (unixSeconds) => new Date(unixSeconds * 1000).toLocaleTimeString("en-GB");
export const dateAndTime = orDash((seconds) => new Date(seconds * 1000).toLocaleString("sv"));
export const sentence = (text) => text.charAt(0).toUpperCase() + text.slice(1);

/** The API names moments in UTC, and people choose them in their own zone. */
export const withLocalTimes = (text) =>
  text.replace(
    /(\d{4}-\d\d-\d\dT[\d:]{8})(\.\d+)?Z/g,
    (_, whole, fraction = "") => dateAndTime(Date.parse(`${whole}Z`) / 1000) + fraction,
  );

export const size = orDash((bytes) => {
  const power = Math.min(Math.floor(Math.log10(Math.max(bytes, 1)) / 3), UNITS.length - 1);
  return `${digits(bytes / 1000 ** power, 3)} ${UNITS[power]}`;
});

/** Reads what `rookery db create --size` reads, such as 10GB or 2 GiB. */
export function parseSize(text) {
  const [, amount, unit] = text.trim().match(/^(\d+(?:\.\d+)?)\s*([a-z]*)$/i) ?? [];
  const isMeant = (it) => it.toLowerCase() === (unit || "b").toLowerCase();
  const [decimal, binary] = [UNITS.findIndex(isMeant), BINARY_UNITS.findIndex(isMeant)];
  if (!amount || Math.max(decimal, binary) < 0) throw new Error("a size looks like 10GB or 2GiB");
  if (!unit && amount < 1e6) throw new Error("a size has a unit, as in 10GB or 2GiB");
  const bytes = Math.round(amount * (decimal < 0 ? 1024 ** binary : 1000 ** decimal));
  if (!Number.isSafeInteger(bytes)) throw new Error("a size is at most 9 PB");
  return bytes;
}
