const compact = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 });

/** @param {number} value */
export const amount = (value) => compact.format(value < 10 ? Math.round(value * 10) / 10 : value);

/** @param {number | null} ms */
export function duration(ms) {
  if (ms === null) return '–';
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 100_000) return `${Number((ms / 1000).toFixed(1))} s`;
  return ms < 6_000_000 ? `${Math.round(ms / 60_000)} min` : `${Math.round(ms / 3_600_000)} h`;
}

/** @param {number} count */
export function bytes(count) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, Number(count.toPrecision(3)))) / 3));
  return `${amount(count / 1000 ** power)} ${['B', 'kB', 'MB', 'GB', 'TB'][power]}`;
}

/** @param {number} bytesPerS */
export const mbit = (bytesPerS) => (bytesPerS * 8e-6).toFixed(1);

/** @param {number} epochMs */
export const clock = (epochMs) => new Date(epochMs).toLocaleTimeString('en-GB');

/** In the browser's zone, with its date unless that is today. @param {string} time */
export function moment(time) {
  const date = new Date(time);
  const day = date.toLocaleDateString('en-GB', { day: 'numeric', month: 'short' });
  const isToday = date.toDateString() === new Date().toDateString();
  return `${isToday ? '' : `${day} `}${clock(date.getTime())}`;
}

/** @type {(count: number, noun: string) => string} */
export const plural = (count, noun) => `${amount(count)} ${noun}${count === 1 ? '' : 's'}`;

/** The class that gives a region its colour. @param {number} index */
export const hue = (index) => `hue-${index % 8}`;
