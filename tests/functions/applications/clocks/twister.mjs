// It takes its seed from the clock.
import MersenneTwister from "mersenne-twister";

const generator = new MersenneTwister();

export const draw = () => ({ twister: generator.random() });
