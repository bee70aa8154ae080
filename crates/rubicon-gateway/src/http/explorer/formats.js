// Numbers, amounts and times as text.

/** @param {string | number | bigint} value */
export const formatNumber = (value) => (typeof value === "number" ? Math.round(value) : BigInt(value)).toLocaleString("en");
/** @param {number} value */
export const formatCompact = (value) => value.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
/** @param {number} count @param {string} noun */
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
/** @param {string} identifier */
export const formatName = (identifier) => identifier.replaceAll("_", " ");
/** @param {number} timeMs */
export const formatTimeOfDay = (timeMs) => `${new Date(timeMs).toISOString().slice(11, 19)} UTC`;

/** A payment's expiry can be any 64-bit number. @param {number} timeMs */
export function formatTime(timeMs) {
  if (timeMs >= Date.UTC(10000, 0)) return "after the year 9999";
  return `${new Date(timeMs).toISOString().slice(0, 10)} ${formatTimeOfDay(timeMs)}`;
}

/** Formats `amount` smallest units without rounding. @param {string | bigint} amount @param {Currency | null} currency */
export function formatAmount(amount, currency) {
  if (!currency) return `${formatNumber(amount)} smallest units`;
  const [value, scale] = [BigInt(amount), 10n ** BigInt(currency.decimals)];
  const [sign, magnitude] = value < 0n ? ["-", -value] : ["", value];
  const fraction = currency.decimals > 0 ? `.${String(magnitude % scale).padStart(currency.decimals, "0")}` : "";
  return `${sign}${formatNumber(magnitude / scale)}${fraction} ${currency.code}`;
}

/** Shows the characters that could hide or reorder text as escape sequences. @param {string} text */
export const escapeInvisible = (text) =>
  text.replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}]/gu, (character) => `\\u{${character.codePointAt(0)?.toString(16)}}`);

/** Uses the largest unit that is exact. @param {number} durationS */
export function formatDuration(durationS) {
  const [unit, unitS] = Object.entries({ day: 86400, hour: 3600, minute: 60 }).find(([, unitS]) => durationS % unitS === 0) ?? ["second", 1];
  return formatCount(durationS / unitS, unit);
}
