import {
  type PaymentResult,
  PaymentStatus,
  Reason as ProtoReason,
} from "./generated/rubicon_pb.js";

/** A status of `docs/reference/api.md` that can describe a key, or `cancelled`. */
export type Status =
  Exclude<Lowercase<keyof typeof PaymentStatus>, "expired" | "superseded"> | "cancelled";
export type Reason = Exclude<Lowercase<keyof typeof ProtoReason>, "none">;

/** What is known about an idempotency key. */
export interface Result {
  idempotencyKey: string;
  status: Status;
  /** False means that this key never pays. Null is undecided: retry with the same key. */
  isDebited: boolean | null;
  /** The id of the key's last signed payment, or empty if the call has not read or signed one. */
  id: string;
  reason: Reason | undefined;
  fee: bigint;
  height: number;
  masterHeight: number;
  bouncedTransfers: number[];
  /** Why the call ended without a decision. */
  message: string;
}

const IS_DEBITED: Partial<Record<Status, boolean>> = {
  settled: true,
  bounced: true,
  debited: true,
  failed: false,
  cancelled: false,
};

export function isExecuted({ status }: PaymentResult): boolean {
  return [PaymentStatus.SETTLED, PaymentStatus.BOUNCED, PaymentStatus.FAILED].includes(status);
}

/** Returns whether the payment has not run and never can, so that its order may be signed again. */
export function isVoid({ status }: PaymentResult): boolean {
  return status === PaymentStatus.EXPIRED || status === PaymentStatus.SUPERSEDED;
}

function getReason(result: PaymentResult | undefined): Reason | undefined {
  return result?.reason ? (ProtoReason[result.reason]?.toLowerCase() as Reason) : undefined;
}

export function createResult(
  key: string,
  id: string,
  status: Status,
  details?: PaymentResult,
): Result {
  return {
    idempotencyKey: key,
    status,
    isDebited: IS_DEBITED[status] ?? null,
    id,
    reason: getReason(details),
    fee: details?.fee ?? 0n,
    height: Number(details?.height ?? 0),
    masterHeight: Number(details?.masterHeight ?? 0),
    bouncedTransfers: details?.bouncedTransfers ?? [],
    message: "",
  };
}

/** Describes a key by the gateway's answer. A void payment decides nothing: it may be replaced. */
export function convertResult(key: string, id: string, result: PaymentResult | undefined): Result {
  if (!result || isVoid(result)) return createResult(key, id, "unknown");
  const status = PaymentStatus[result.status]?.toLowerCase() ?? "unknown";
  return createResult(key, id, status as Status, result);
}

/** Describes a decided key. A stored result that is no execution means `cancelled`. */
export function convertStoredResult(key: string, id: string, result: PaymentResult): Result {
  if (isExecuted(result)) return convertResult(key, id, result);
  return { ...createResult(key, id, "cancelled"), reason: getReason(result) };
}
