/** A request got no answer. */
export class ApiError extends Error {
  override name = "ApiError";
}

/** A read needs a token that is valid and covers it (`docs/operations/privacy.md`). */
export class AccessError extends ApiError {
  override name = "AccessError";
}

/**
 * A recovery has undone statement entries. It is no ApiError, because a retry cannot help.
 * Discard the entries whose `height` is above `resumeHeight`, and resume from `resumeCursor`.
 */
export class HistoryDroppedError extends Error {
  override name = "HistoryDroppedError";

  constructor(
    message: string,
    readonly resumeHeight: number,
    readonly resumeCursor: string,
  ) {
    super(message);
  }
}

/** The idempotency key is stored with another account, action, reference or maxFee. */
export class IdempotencyConflictError extends Error {
  override name = "IdempotencyConflictError";
}

export function convertToError(thrown: unknown): Error {
  return thrown instanceof Error ? thrown : new Error(String(thrown));
}
