// Numbers for people. What is unknown is a dash, never a zero.

const known = (format) => (value) => (value == null ? "–" : format(value));

function scaled(value, units) {
  let unit = 0;
  for (; value >= 999.5 && unit < units.length - 1; unit++) value /= 1000;
  return Number(value.toPrecision(3)) + units[unit];
}

export const count = known((value) => Math.round(value).toLocaleString("en"));
export const rate = known((value) => scaled(value < 10 ? Math.round(value * 10) / 10 : Math.round(value), ["", "k", "M", "G"]));
export const bytes = known((value) => scaled(Math.round(value), [" B", " kB", " MB", " GB", " TB", " PB"]));
export const byteRate = known((value) => `${bytes(value)}/s`);
export const millis = known((value) => scaled(Math.round(value * (value < 1 ? 100 : 10)) / (value < 1 ? 100 : 10), [" ms", " s"]));
export const percent = known((share) => `${Math.round(100 * share)}%`);

/** In its two largest units. */
export const duration = known((seconds) => {
  const whole = Math.max(1, Math.round(seconds));
  const parts = [[Math.floor(whole / 86400), "d"], [Math.floor(whole / 3600) % 24, "h"], [Math.floor(whole / 60) % 60, "min"], [whole % 60, "s"]];
  const first = parts.findIndex(([value]) => value > 0);
  return parts.slice(first, first + 2).filter(([value]) => value > 0).map((part) => part.join(" ")).join(" ");
});

export const counted = (value, one, many = `${one}s`) => `${count(value)} ${value === 1 ? one : many}`;

export function time(at) {
  const date = new Date(at);
  const day = date.toLocaleDateString("en-GB", { day: "numeric", month: "short" });
  const clock = date.toLocaleTimeString("en-GB");
  return date.toDateString() === new Date().toDateString() ? clock : `${day} ${clock}`;
}

export const names = (list, noun) => (list.length > 2 ? counted(list.length, noun) : list.join(" and "));
