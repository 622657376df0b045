# Tagged names

It builds [the model's rules](many-cells-model.md#names) for names.
