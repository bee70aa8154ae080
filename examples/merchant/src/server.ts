/** The back end's HTTP interface. README.md lists its routes and settings. */

import { readFileSync } from "node:fs";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { Payer, readKeyFile } from "rubicon-pay";
import { Webhook, WebhookVerificationError } from "standardwebhooks";
import { Books, type Entry } from "./books.js";
import { Merchant, RequestError } from "./merchant.js";
import { reconcilePeriod } from "./reconciliation.js";

const DAY_MS = 86_400_000;
const MAX_BODY_BYTES = 1 << 20;

type WebhookMessage =
  | { type: "entries.added"; data: { entries: Entry[] } }
  | { type: "entries.retracted"; data: { above_master_height: number } };

const { RUBICON_API: url, RUBICON_TOKEN: token, PORT: port = "8080" } = process.env;
const payer = await Payer.open("payments.db", { url, token });
const books = new Books("books.db");
const merchant = new Merchant(await readKeyFile("merchant.key"), payer, books);
const webhook = new Webhook(readFileSync("webhook.secret", "utf8").trim());

async function readBody(request: IncomingMessage): Promise<Buffer> {
  const chunks: Buffer[] = [];
  let byteCount = 0;
  for await (const chunk of request) {
    byteCount += chunk.length;
    if (byteCount > MAX_BODY_BYTES)
      throw new RequestError(`the body exceeds ${MAX_BODY_BYTES} bytes`);
    chunks.push(chunk);
  }
  return Buffer.concat(chunks);
}

function readParameter(parameters: URLSearchParams, name: string, pattern: RegExp): string {
  const value = parameters.get(name) ?? "";
  if (!pattern.test(value)) throw new RequestError(`${name} is "${value}"; expected ${pattern}`);
  return value;
}

async function handleRequest(request: IncomingMessage): Promise<unknown> {
  const { pathname, searchParams } = new URL(request.url ?? "", "http://localhost");
  const readId = (name: string) => readParameter(searchParams, name, /^[\w-]{1,64}$/);
  const readAmount = () => BigInt(readParameter(searchParams, "amount", /^\d{1,19}$/));
  switch (`${request.method} ${pathname}`) {
    case "POST /orders":
      return merchant.acceptOrder(
        readId("order"),
        readParameter(searchParams, "hold", /^[0-9a-f]{64}$/),
        readAmount(),
      );
    case "POST /captures":
      return merchant.captureOrder(readId("order"), readAmount());
    case "POST /refunds":
      return merchant.refundOrder(readId("order"), readId("refund"), readAmount());
    case "POST /webhooks": {
      const headers = request.headers as Record<string, string>;
      const message = webhook.verify(await readBody(request), headers) as WebhookMessage;
      if (message.type === "entries.added") books.addEntries(message.data.entries);
      if (message.type === "entries.retracted")
        books.retractEntries(message.data.above_master_height);
      return {};
    }
    case "GET /reconciliation": {
      const fromMs = Date.parse(readParameter(searchParams, "date", /^\d{4}-\d\d-\d\d$/));
      if (!(fromMs < Date.now())) throw new RequestError("date is invalid, or in the future");
      const toMs = Math.min(fromMs + DAY_MS, Date.now());
      return reconcilePeriod(payer.client, books, merchant.account, fromMs, toMs);
    }
    default:
      throw new RequestError(`${request.method} ${pathname} is no route`);
  }
}

const server = createServer(async (request, response) => {
  let body: unknown;
  try {
    body = await handleRequest(request);
  } catch (error) {
    const isInvalid = error instanceof RequestError || error instanceof WebhookVerificationError;
    response.statusCode = isInvalid ? 400 : 502;
    body = { error: error instanceof Error ? error.message : String(error) };
  }
  response.setHeader("content-type", "application/json");
  response.end(
    JSON.stringify(body, (_, value) => (typeof value === "bigint" ? `${value}` : value)),
  );
});
server.listen(Number(port), "127.0.0.1", () => {
  console.log(`listening on http://127.0.0.1:${(server.address() as AddressInfo).port}`);
});
await merchant.resumeOperations();
