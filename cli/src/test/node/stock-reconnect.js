// @ts-check
// Usage: node stock-reconnect.js LIBRARY PORT
// Attempts one watched write with the settings of the manual, for StockReconnectTest, which cuts the connection.
import { Redis } from "ioredis";
import { createClient } from "redis";

const HOST = "127.0.0.1";
const [library, port] = process.argv.slice(2);

const redis =
  library === "ioredis"
    ? new Redis(Number(port), HOST, { retryStrategy: () => null })
    : await createClient({ socket: { host: HOST, port: Number(port) } }).on("error", () => {}).connect();
try {
  await redis.watch("{tag}row");
  await redis.get("{tag}row");
  await redis.watch("{tag}second");
  await redis.multi().set("{tag}row", "stale").exec();
} catch (error) {
  console.log(error);
}
process.exit(0);
