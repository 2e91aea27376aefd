# run-dead-extra-index-refuses-install

[Narrowed](../bugs/run-dead-extra-index-refuses-install.md) to an index without `index-names`. While that is down, nothing on the machine knows which projects it has, and passing over it could give a stranger's package.
