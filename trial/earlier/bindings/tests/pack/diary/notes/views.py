from django.contrib.auth.password_validation import CommonPasswordValidator
from django.http import HttpRequest, HttpResponse
from django.shortcuts import render
from django.urls import path

from .models import Note


def add(request: HttpRequest, text: str) -> HttpResponse:
    # The list is a compressed file of Django's.
    if text not in CommonPasswordValidator().passwords:
        Note.objects.create(text=text)
    return render(request, "notes.txt", {"notes": Note.objects.order_by("text")})


urlpatterns = [path("<text>", add)]
