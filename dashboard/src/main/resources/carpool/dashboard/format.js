// Quantities as people read them. Bytes go in powers of 1000, as link rates do.

const MINUTE = 60_000;
const HOUR = 60 * MINUTE;

function scaled(value, units) {
  let unit = 0;
  for (; value >= 999.5 && unit < units.length - 1; unit++) value /= 1000;
  return `${unit === 0 ? Math.round(value) : Number(value.toPrecision(3))} ${units[unit]}`;
}

const bytes = (count) => scaled(count, ["B", "kB", "MB", "GB", "TB", "PB"]);
const rate = (bitsPerSecond) => scaled(bitsPerSecond, ["bit/s", "kbit/s", "Mbit/s", "Gbit/s", "Tbit/s"]);
const gain = (before, after) => (before > 0 && after > 0 ? `${(before / after).toFixed(1)}×` : "");
const percent = (part) => `${100 * Math.max(0, Math.min(1, part))}%`;
const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);

function duration(millis) {
  const seconds = Math.round(Math.abs(millis) / 1000);
  const minutes = Math.round(seconds / 60);
  if (seconds < 60) return `${seconds} s`;
  if (seconds < 600) return `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
  return minutes < 60 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

/** In the browser's time zone. */
const clock = (millis, withSeconds) => new Date(millis).toTimeString().slice(0, withSeconds ? 8 : 5);

/** A time in a night: to the second only if the night is a short one. */
const timeIn = (night, millis) =>
  clock(millis, (night.finish_millis ?? millis) - night.submitted_millis < 20 * MINUTE);

const day = (millis) => new Date(millis).toLocaleDateString("en-GB", { weekday: "short", day: "numeric", month: "short", year: "numeric" });
