import hyperid from "hyperid";

const generate = hyperid();

export const draw = () => ({ hyperid: generate() });
