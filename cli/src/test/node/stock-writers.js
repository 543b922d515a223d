// @ts-check
// Usage: node stock-writers.js LIBRARY PORT WRITER_COUNT. The Node.js writers of StockClientFaultsTest.
import { setTimeout } from "node:timers/promises";
import { Redis } from "ioredis";
import { createClient } from "redis";

const HOST = "127.0.0.1";
const INTERVAL_MS = 20;
const [library, port, writerCount] = process.argv.slice(2);

/**
 * @param {() => Promise<unknown>} command
 * @returns {Promise<void>}
 */
async function runUntilOk(command) {
  do {
    await setTimeout(INTERVAL_MS);
  } while (await command().then(() => false, () => true));
}

/**
 * @param {number} writerIndex
 * @returns {Promise<void>}
 */
async function writeKeys(writerIndex) {
  // Both libraries reconnect by themselves, but end the process if a connection error has no listener.
  const client =
    library === "ioredis"
      ? new Redis(Number(port), HOST).on("error", () => {})
      : await createClient({ socket: { host: HOST, port: Number(port) } })
          .on("error", () => {})
          .connect();
  for (let round = 0; ; round++) {
    const key = `${library}:${writerIndex}:${round}`;
    await runUntilOk(() => client.del(key));
    await runUntilOk(() => client.set(key, key));
    console.log(key);
  }
}

for (let index = 0; index < Number(writerCount); index++) {
  writeKeys(index);
}
process.stdin.on("end", () => process.exit(0)).resume();
