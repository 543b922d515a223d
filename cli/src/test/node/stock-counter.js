// @ts-check
// Usage: node stock-counter.js LIBRARY PORT COUNT
// Increments the key "counter" COUNT times with the library's own API for WATCH, for StockTransactionsTest.
import { Redis } from "ioredis";
import { createClient, WatchError } from "redis";

const HOST = "127.0.0.1";
const KEY = "counter";
const [library, port, count] = process.argv.slice(2);

if (library === "ioredis") {
  const redis = new Redis(Number(port), HOST);
  for (let doneCount = 0; doneCount < Number(count); ) {
    await redis.watch(KEY);
    const value = Number(await redis.get(KEY));
    const replies = await redis
      .multi()
      .set(KEY, value + 1)
      .exec();
    doneCount += replies === null ? 0 : 1;
  }
  await redis.quit();
} else {
  const redis = await createClient({ socket: { host: HOST, port: Number(port) } }).connect();
  for (let doneCount = 0; doneCount < Number(count); ) {
    await redis.watch(KEY);
    const value = Number(await redis.get(KEY));
    try {
      await redis
        .multi()
        .set(KEY, value + 1)
        .exec();
      doneCount++;
    } catch (error) {
      if (!(error instanceof WatchError)) {
        throw error;
      }
    }
  }
  await redis.close();
}
