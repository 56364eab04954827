# Where the night's time goes

## The question for many machines

On one host, nodes share their cores, their page cache and one fast disk, so a node cannot be late by itself. [The scale model](scale-model.md) had separate machines, but only sixteen, which fetch their shuffles and have hardly any tail.

**On a wide pod of separate machines, with Larkspur's disk and link for each core, how far is the night from its limit? Is the rest busy machines, a long tail, or waiting?**

The prediction, written before the machines started: 150 machines and a billion rows give each core about the scale model's work. Without multicast the link is the limit, at about 330 s. We expect 450 s, with most of the difference in tails behind hot keys.
