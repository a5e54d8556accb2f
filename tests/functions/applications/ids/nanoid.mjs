import { nanoid } from "nanoid6";

globalThis.lanternfish.registerBeforeSnapshot(() => [nanoid(), nanoid()]);

export const draw = () => ({ nanoid6: nanoid() });
