// These draw as they are imported and used, but keep nothing that has to differ between sandboxes.
import "core-js";
import "superagent";
import { createId } from "@paralleldrive/cuid2";
import fastify from "fastify";
import { ObjectId } from "mongodb";
import mongoose8 from "mongoose8";
import mongoose9 from "mongoose9";

const [Order8, Order9] = [mongoose8, mongoose9].map((mongoose) => mongoose.model("Order", { seat: Number }));
fastify().register(async (app) => void app.register(async () => {})).ready();

/** Timestamps are cut off, because they would hide a repeat. */
const objectIds = () => ({
  mongodb: new ObjectId().toHexString().slice(8),
  mongoose8: new Order8({ seat: 1 }).id.slice(8),
  mongoose9: new Order9({ seat: 1 }).id.slice(8),
});

// Making one of these during init is a draw like any other.
export const draw = () => ({ ...objectIds(), cuid2: process.env.LANTERNFISH_PRIMING ?? createId() });

globalThis.lanternfish.registerBeforeSnapshot(objectIds);
