import { ObjectId } from "mongodb";
import mongoose8 from "mongoose8";
import mongoose9 from "mongoose9";
import { nanoid as nanoid3 } from "nanoid3";
import { nanoid as nanoid5 } from "nanoid5";
import { uid } from "uid/secure";
import { v4 } from "uuid";
import { uuidv7 } from "uuidv7";

const [Order8, Order9] = [mongoose8, mongoose9].map((mongoose) => mongoose.model("Order", { seat: Number }));

/** Timestamps are cut off, because they would hide a repeat. */
export const draw = () => ({
  mongodb: new ObjectId().toHexString().slice(8),
  mongoose8: new Order8({ seat: 1 }).id.slice(8),
  mongoose9: new Order9({ seat: 1 }).id.slice(8),
  nanoid3: nanoid3(),
  nanoid5: nanoid5(),
  uid: uid(16),
  uuid: v4(),
  uuidv7: uuidv7().slice(14),
});

globalThis.lanternfish.registerBeforeSnapshot(draw);
