import { v1 } from "uuid14";

globalThis.lanternfish.registerBeforeSnapshot(() => v1());

export const draw = () => ({ uuid: v1() });
