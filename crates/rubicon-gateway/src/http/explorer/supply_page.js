// The money supply, and the accounts and fee that the configuration names.

import { describeState, linkFullAccount } from "./components.js";
import { createFieldList } from "./elements.js";
import { formatAmount } from "./formats.js";
import { fetchJson, fetchParameters } from "./requests.js";

/** @param {AbortSignal} signal */
async function loadSupply(signal) {
  /** @type {[Supply, ChainParameters]} */
  const [supply, { fee, money }] = await Promise.all([fetchJson("v1/supply?allow_stale=true", signal), fetchParameters(signal)]);
  const { currency } = money;
  return [
    ...(await describeState(`Supply ${formatAmount(supply.supply, currency)}`, supply.block)),
    createFieldList({
      "At genesis": formatAmount(supply.genesis_supply, currency),
      Minted: formatAmount(supply.minted, currency),
      Burned: formatAmount(supply.burned, currency),
      Issuer: linkFullAccount(money.issuer?.address) || "none",
      "Fee per transfer": formatAmount(fee, currency),
      "Fee account": linkFullAccount(money.fee_account) || "none",
    }),
  ];
}

/** @returns {Page} */
export const createSupplyPage = () => ({ title: "Money supply", sections: [{ subject: "The supply", load: loadSupply }] });
